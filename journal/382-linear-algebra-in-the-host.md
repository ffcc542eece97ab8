# Linear algebra runs in the host

Status: current

## The problem

An LETKF takes one symmetric eigendecomposition and a few products in every cell. They must give the same bits on every
processor, and cost no more than NumPy's.

## Options

| option | why not |
|---|---|
| LAPACK, `faer` or `nalgebra` | their kernels fuse multiplications and regroup sums by the width of the processor's vectors |
| Python in the compiler's library | the module's loops are scalar, and each use would add the whole algorithm to the module |
| **loops along rows in the host** | chosen |

Every loop in `wasm/linear_algebra/mod.rs` runs along a row, with each column's operations in a fixed order. The width of
the vectors then cannot change a bit. A test pins a hash of all four results. A product adds from left to right, as the
module's own code does for the smallest matrices.

## Signs

An eigenvector's sign is arbitrary, and LAPACK's depends on its version and on rounding. Stratus makes the largest
component positive. The cross-check runs NumPy, so a model that depends on the signs must turn it off.
Replacing `np.linalg.eigh` while plain Python runs would have hidden the difference from a debugger too, and is not
safe with threads.

## Results

`python -m bench.letkf`: 40 members on 10 x 64 x 64 cells, on one core of an AMD EPYC, with NumPy on OpenBLAS.

| observations | variables | Stratus | NumPy | largest difference |
|---|---|---|---|---|
| 12,000 | 4 | 8.9 s | 16.8 s | 2e-14 |
| 60,000 | 10 | 19.7 s | 58.4 s | 2e-14 |

With `--dapper`, the RMS error of each of 1,001 cycles of Lorenz-96 is within 4e-12 of DAPPER's.
