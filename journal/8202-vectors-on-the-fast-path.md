# 8202. Vector fields take the fast path, and what stencils still cost

Status: current. It continues [383](383-stencils-by-formula.md).

**Problem.** Advecting 20 members took 12 to 16 times Numba's processor time, and the aim was 3. Scalar stencils took 1.2 to 2.9 times, and the aim was 1.2. Both aims were missed.

## Vectors

A vector lives in the module's arena. Lifting stopped at the call of the arena's allocator, and did not know the arena's address.

| option | verdict |
|---|---|
| Have the compiler keep short arrays in registers | it would change every stored module's bytes, and help no stored model |
| Vectors along the members, with one formula for all of them | counted: 13 operations for four values with AVX2, against 22. It needs a second lowering, and a mean over the members breaks it. Not built |
| **The lifter inlines calls, and is given an arena** | 60 lines. Any array of constant length becomes a formula, in a trigger too |

A loop's branch used to copy the symbolic memory even if every item took it, which made long vectors quadratic. It now moves it.
A formula may have 4,096 operations, so this serves some hundreds of members.
The random models for the fast path now have vector fields too. Of those, 500 (seeds from 821000) gave the reference's bits under each of the three instruction sets.

The advection of 800,000 cells ran for 21 commits on three nodes, on a very busy Ice Lake Xeon. These are processor seconds, from `sim.profile()` and the nodes' processes.

| | sandbox | fast path |
|---|---|---|
| the aggregate | 2.25 | 0.81 |
| the rest of the steps | 3.0 | 3.3 |
| all of the nodes' time, for the last 20 commits | 9.0 | 8.5 |
| Numba | 0.5 | 0.4 |

So the arithmetic is 2.8 times as fast, and takes under twice Numba's time. But the whole run still takes 13 to 20 times, by the machine's load.
**We had taken the sandbox for the cause, and it was a quarter of it.** Each commit encodes, sends and twice writes 64 MB of noise, which no record can shrink, and
fresh pages were a sixth of the nodes' time. A model this cheap needs `substeps`.

## Scalar stencils

`python -m bench.stencils` times the reference, which digests every iteration. These are shares of its time under `perf`, on the same machine.

| | heat | acoustic | shallow water |
|---|---|---|---|
| ns a cell | 2.0 | 9.7 | 11.4 |
| Numba's | 0.85 | 4.1 | 3.5 |
| the digest | 39% | 27% | 38% |
| the assembled formula and unpacking | 46% | 48% | 52% |
| addresses of rows, and the window | 10% | 21% | 5% |
| the test for finite values | 3% | 1% | 4% |

The digest alone takes 0.6 to 1.2 times Numba's whole step: it has two 64-bit multiplications for each word, and stored commits fix its definition.
So 1.2 cannot be met while it counts. Without it, the ratios are 1.4, 1.7 and 2.0. Reading a state of one field in place, with no window, is the next step.

Models with scratch fields spent more on adding and removing those fields than on a cheap stage, because each cell was a call of `memcpy`. Cells of up to 32 bytes are now copied inline.
