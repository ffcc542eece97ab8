# 4753. Regression (be9b7a97): the cross-check refuses a correct model for rounding of 1e-15 of its terms

Status: current

Area: the compiler

**Who found it.** An outside check of a fix.

**Harm:** other (a ModelError)

**Promise:** models.md, the cross-check allows for rounding

**How it showed:** The state is Exner's function, near 0.9. The trigger computes `p = 1e5 * exner**3.5` and emits `np.sum(p - np.mean(p))` as an f4 diagnostic or an exact statistic. `run` raises: 2.9e-11 compiled, 3.2e-10 in Python. 6e6e6bac and 1fa55793 run it. Other terms that cancel after a large constant or a small variance do the same.

**Cause:** python/stratus/crosscheck/tolerance.py:64. `noise_of_inputs` sees only cells and rows, and no constants, parameters or quotients.

**Control:** the constant is 1.

**Fix.** 4510 was undone, since refusing a sound model is worse than a lenient check.

**Test.** None: the code is as before.
