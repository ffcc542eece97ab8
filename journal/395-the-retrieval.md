# The multi-Doppler retrieval

Status: current

## The problem

The variational retrieval is the test of global sums: it needs dot products in every step, and must stop by itself.

## Options

| method | commits for each step | why not |
|---|---|---|
| Nesterov's method, with no sums | 1 | 300 steps for an RMS error in `w` of 0.28 m/s, and a step length that depends on the density of observations |
| textbook conjugate gradients | 2 | each dot product waits for a commit |
| one-reduction conjugate gradients, with a recurrence for the residual | 1 | a batch that arrives later breaks the recurrence silently, and float32 errors add up |
| **the same, with the gradient computed afresh** | 1 | chosen |

Each iteration applies the operator twice, to the wind and to the search direction. The step length is then an exact
line search, `rp / pq`, and the new direction is made conjugate by `(alpha qq - rq) / pq`. All four sums come from the
last commit. With zero sums both factors are zero, so the first iterations need no special case.

The sums span twenty orders of magnitude. A quantum of 2^-50 overflowed in the fifth iteration, so they are exact sums.

## Results

`python -m bench.retrieval`, on 4 cores of an AMD EPYC: 21 x 81 x 81 cells, two radars, noise of 0.1 m/s.

| | time | RMS error of `u` | of `v` | of `w` |
|---|---|---|---|---|
| PyDDA 2.6, 300 iterations of L-BFGS-B | 31.0 s | 0.119 | 0.133 | 0.318 |
| Stratus, 4 nodes, stopped by its rule after 37 | 3.1 s | 0.101 | 0.090 | 0.152 |

Stratus's time includes compiling and loading. Part of its accuracy comes from its penalty on roughness, which the PyDDA
run lacks. With `smoothness=0` and `continuity=1`, on a similar input, the error of `w` was 0.27 after 66 iterations.
