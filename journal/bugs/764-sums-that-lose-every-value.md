# 764. A `Sum()` that would lose all its values is refused

Status: replaced by [1421](../1421-exact-sums-replace-the-gauges.md)

Area: the compiler

## How it showed

A source of 1e-8 that began after five iterations added nothing, and nobody was told.

## The cause

Each value is rounded to 2^-24, and the storm's bits depend on that. These were considered, and not built:

| option | why not |
|---|---|
| exact sums by default, as in 924554cb (kept as c66de0b) | changes the bits of every model that says `Sum()`, the storm among them |
| a finer total, or an error, for a cell that receives only tiny values | a cell at the rim of a storm observation receives just that |
| an error for an observation that emits only tiny values | among 3e8 ordinary values some are tiny, and every misfit ends tiny |
| a finer total for such an observation | a block sees only part of an observation, so it would depend on the layout |
| an error from the leader, if no block saw a large value | a converged misfit would still fail, and every inner loop would need a maximum |

## The fix

Before each run, the client runs the trigger in plain Python for some rows of each batch, among them each field's extremes, in up to 512 of
the run's iterations. If the user chose no quantum, every value is below 64 quanta, and rounding changes them by over 1%, it raises a
`ModelError` that names a quantum. The same code runs for the reference, and it knows nothing of blocks.

A sum is exempt if it has had a large value, will have one in a later iteration, has one when the state is 1, or doubles when the state
is moved by 0.1%. So is one below 1e-13 of another sum, and one that depends on the state beside a large sum.

## The test

`tests/model/test_small_sums.py`, and `test_a_source_that_the_default_quantum_would_lose_is_refused_before_it_starts` on a cluster.

## What it cost

A model with large values costs one call of its trigger in Python: 6 ms for the storm. One whose sum stays zero costs up to 5,000 calls and transitions before
each run: 0.1 s for the storm with level beams. A script of 0.2 with such a source is refused until it says `Sum(quantum=2**-24)`, which is the same model.

**What is left.** It is a sample, taken by the client. It misses a source that is on only between the sampled iterations, the exempt cases,
and observations that reach the cluster by another handle or by HTTP.
