# 9801. Circles of Python files, and a refusal that took 220 s

Status: current

## The circles

Counting imports for annotations and within functions, 37 files of the compiler formed one circle, and 15 of the client, the meshes and the models another.
[1920](1920-checking-release-0-3.md) had broken the first in a candidate that was not released.

| the edge that closed it | now |
|---|---|
| Nearly every part named `ModelFlow`, which stood in `translate.py`, which imports every part | The state is in `model_flow.py`. `translate.py` supplies the four methods that call upwards |
| `Flow` named the interpreter's `Frame` | What it reads of a call is in `frames.py`, and `Interpreter` extends that |
| A mesh opened its store through `client/fields.py`, which knows member files and models | `client/stores.py` only opens stores |

The largest circles now have four files. One is `flow`, `merging`, `aliases` and `stored_vectors`: merging values needs the flow that merges paths, and a protocol class between them would only repeat its methods.
`test_module_order.py` refuses a circle of over five anywhere in the package.

Before and after, 136 models compiled to the same bytes, and three got the same refusal: the natural models of the tests, five stock models, and 100 random ones.

## The matrix

A model that inverts a matrix of 600 rows was told that it is too large only after 220 s. **The guess was that the compiler unrolled it, and that was wrong.** By itself the test took 2.7 s.

The size was checked only when the model ran. Before that, the cross-check inverted the matrix in NumPy for each sampled cell. A test process takes three cores after OpenBLAS has started a thread for each of 32, and those threads spin.

| OpenBLAS's threads, on three busy Ice Lake cores | 1 | 4 | 32 |
|---|---|---|---|
| one inverse of 600 rows | 0.05 s | 0.96 s | 29 s |

Two things changed. The compiler refuses a matrix whose size it knows to be over the limit, so nothing runs. And test processes give OpenBLAS one thread, which also helps every other test that calls it.
A size that depends on the data is still refused by the node.
