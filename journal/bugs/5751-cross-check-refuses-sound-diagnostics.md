# 5751. The cross-check now refuses sound models, for the last bits of a diagnostic or statistic (regression)

Status: current

Area: the compiler

**Who found it.** An outside check of a fix.

- Harm: other (a right model cannot run: `ModelError`, "differs from plain Python"). Promise: models.md "Terms that cancel may leave different remainders". Right on 7bbb2b74 and 1fa55793. It is 4753 again, from 4510's fix.
- How: 1. The diagnostic is `obs.value * gaspari_cohn(r)`, in the textbook form with `r**5`, where r comes from the observation's position. Near r = 2 the terms cancel.
  2. A departure `obs.value - (np.mean(1e5 + p) - 1e5)`, of small perturbations p. 3. `obs.value * np.dot(sin, cos)` of two orthogonal modes. In a first survey, 7 of 16 formulas with cancelling terms were refused, and 0 on 7bbb2b74.
- Cause: python/stratus/crosscheck/tolerance.py:71. The absolute tolerance stays only if the nudges change *nothing*. Here they move one small factor, but not the terms that cancel: positions and constants are not nudged,
  and `1e5 + p` swallows p's last bits. So the change is tiny but not 0, and 1,024 times it is still far below the rounding.
- Control: the diagnostic has no `obs.value` in it.

**Fix.** The second fix of 4510 was undone.

**Test.** None: the code is as before.
