# 11512. The norm of a complex table lost its imaginary parts

Status: current

Area: the compiler

**Who found it.** An outside test of models.

**How it showed.** `np.linalg.norm`, `np.var` and `np.std` of a constant complex array were compiled from its real parts. The norm of `[3+4j, 12j]` was 3, and not 13. The cross-check found that only if its sample reached the line.

**Cause.** A sum whose result is a float is folded again from left to right, to have the same bits on every client. That converted the arguments to floats.

**Fix.** A sum with a complex argument is not folded. The model is then refused, as is any other that needs a complex table on a node.

**Test.** `test_a_complex_table_is_not_measured_by_its_real_parts`.
