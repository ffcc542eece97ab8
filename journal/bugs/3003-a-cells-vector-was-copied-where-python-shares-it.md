# 3003. A cell's vector was copied where Python shares it

Status: current

Area: the compiler

**Who found it.** An outside test of the compiler.

**How it showed.** After `large = cell.q[2:]` and `cell.q += 1`, `large *= 0.5` was lost. So was `a += 1` after `cell.q = a`.

**Cause.** Every assignment to a vector stored a copy, in the compiler and in plain Python.

**Fix.** `compiler/stored_vectors.py` finds where a copy could show. There `+=` is compiled with no copy, and any other assignment is refused.

We did not share memory everywhere, for two reasons. Every model with a vector would get another module, and so could not resume its stored simulation. And `cell.old = cell.u; cell.u += 1` would silently change its answer to one that its author cannot want.

The other differences between `plain.py` and a bare namespace are all in the manual: a field keeps its type, one number fills a vector, and `obs.u` and `state[...].u` are copies. A constant array that is assigned is copied too, since no model may change a constant.

**Test.** `tests/model/test_ordinary_calls.py`, and `random_models/bare.py`.

**Cost.** The analysis takes all slices of one array for the same memory. So `cell.a = m[0]` followed by `m[1] = ...` is refused, and needs `.copy()`.
