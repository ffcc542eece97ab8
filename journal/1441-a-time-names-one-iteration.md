# 1441. A time names one iteration, for every input

Status: current

## The problem

`observe(at=noon)` meant the iteration that ends at noon. `assign(at=noon)` meant the commit of noon, and so the iteration after it. In a cycle with an
outside forecast model, the observations therefore corrected the old state, and the forecast then replaced the result. With a forecast of 5 and an
observation of 8 ± 0.1, the analysis was 5. Each rule was documented, and nothing warned.

## The options

| option | effect |
|---|---|
| refuse the pair | the plainest way to write a cycle would be an error, and two clients could not see each other's calls |
| move observations to the iteration after noon | they meet, but the analysis of noon has the time of the next cycle |
| **move the assignment to the iteration that ends at noon** | they meet, and `read(noon)` is the analysis |

One function now turns `at` into an iteration, for batches, assignments and the reference. So no two inputs with equal times can part, on the axis or between its steps.

The cost falls on a model that steps through time itself. An iteration starts from the assigned fields, so the fields of time `t` need `at=t + step`.

## One path for cells

An assignment had its own way in, without the checks that initial states had gained. It is now an `Initial` with fewer fields. So it is hashed whole before
it is sent, and a source that changes meanwhile is refused. The hash, with `at`, goes with each piece, and the ledger joins only pieces of one hash.
Before, two clients with `part=` and different files committed half of each.
