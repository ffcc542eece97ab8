# Float parameters are a table in the module

Status: current

## The problem

A new parameter value made a new module: LLVM, the cross-check, and a compiler process on every node. For a one-line
model on a busy 4-core share of an AMD EPYC, a fork with a new value and its first iteration took 0.19 s. Larger models
take longer in each of the three.

## Options

| option | why not |
|---|---|
| values in the model's declaration, passed in the frame | the ledger would hold them, and the fast path would lose them as constants |
| **values in the module's data, written after compilation** | chosen |

The compiler emits a placeholder that LLVM may not fold, and Python writes the values into the finished bytes. The
module is still the model's whole identity, so the ledger, resuming and forks are unchanged. The fast path already reads
tables as constants. A node keys its cache of native code on the module without its tables, and each instance writes
its own.

| | before | after |
|---|---|---|
| `compile` | 40 ms | 6 ms |
| the fork's first iteration, with the cross-check and the nodes' compilation | 51 ms | 11 ms |

What remains is the front end, which still runs so that a changed global is noticed, and about 0.1 s in which a fork
waits for the third copy of its commit.

## What stays constant

Integers and arrays decide loop counts and shapes, and the compiler folds expressions such as `w / w.sum()` with NumPy's
own rounding. Making them variable would change both speed and bits. If the code needs a float as a constant, the front
end fails, and is run again with every parameter constant.

## A wrong guess

Most of the 0.9 s that a script first showed for each value was not compilation. It was one import of xarray, inside the
first `run`. A temporary `LocalCluster` now imports it while its nodes join.
