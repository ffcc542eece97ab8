# 5506. A random model gave `ldexp` a NumPy integer

Status: current

Area: the compiler

**Who found it.** A sweep of random models.

**How it showed.** Seed 875113247 failed in plain Python, which the generator counts as its own defect.

**Cause.** An integer plus a NumPy boolean is a NumPy integer, which `math.ldexp` refuses.

**Fix.** The generator converts the exponent.

**Test.** That seed.
