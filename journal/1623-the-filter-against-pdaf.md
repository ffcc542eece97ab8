# The filter solves with a square root, and needs no eigenvectors

Status: current

## The problem

With soundings, a radar LETKF took 169 processor seconds, against PDAF's 42. The aim was half of PDAF's time. The
[figures](../docs/performance.md#the-ensemble-filter) are 0.52 to 0.68 of it, so that aim is missed.

## What was done

A cell needs the inverse square root of a 40 x 40 matrix applied to at most nine vectors. `solve_root` makes the matrix tridiagonal,
and sums a few dozen shifted solves, eight to a vector. It took 28 µs where `eigh` took 90. Newton-Schulz and Chebyshev iterations
were estimated to be no faster, or to slow down with precise observations, and were not built.

| change | gain by itself |
|---|---|
| reflections in plain loops. `for_each` had not been inlined, so they used SSE2 | those closures had been over half of the linear algebra |
| a reflection's sums kept in registers | 34 to 24 µs. With `from_fn`, which was not inlined either, it took 285 |
| half of a symmetric product | 9.3 to 7 µs |
| no solve for fields without spread, and culling by patches of terrain, together | 7% of the reference's time |
| member files written from eight members of one field at a time | 5.1 to 1.1 s on the nodes |

## What is left

A third of a step is linear algebra, a quarter is the module's scalar loops, and most of the rest copies each pair's vector into and
out of the lists. A transition that named its vector, and a product that read it in place, would remove those copies.

The planner counts rows at the model's reach, and a cell as 15 ns, so its first plan for this model is poor: three nodes took 57, 29
and 14% of the steps' time. On 2.8 times the cells, three nodes on two shared cores took 409 steps for 256 blocks, and one took none.
The cause of those repeated steps was not found.
