# A sum is exact unless it has a quantum

Status: current

## The problem

`Sum()` rounded each value to 2^-24. A source of 4e-8 a step gave 1.49 times the true mass, with no warning, and the
squared residual of a solver fell to zero long before the solver had converged.

## Options for a cell's total

| option | bytes a total | exact | note |
|---|---|---|---|
| a finer default quantum | 8 | no | 64 bits cover 19 decades, whatever the quantum |
| binned sums (Demmel and Nguyen) | 32 to 48 | no | independent of order, but `1e300 + 1 - 1e300` is 0 |
| a long accumulator | 528 | yes | five open planes would not fit any cache, and it does not vectorise |
| **two floats, and a long accumulator for what they cannot hold** | 16, and about 80 if it spills | yes | chosen |

The two floats depend on the order of the values. Their sum with the spill does not, and it is rounded once. Values
above 1e270 go straight to the spill, so no order of arrival can overflow where another does not.

A shard sends the first float as its lane and any others as carries, so its format did not change.

## Statistics

A statistic is added across blocks by the leader, and compared bit for bit when a commit is computed again. So its
*representation* must not depend on the layout, and two floats will not do. An exact statistic is 33 words of a long
accumulator whose carries are never propagated. The ledger adds them as it added the single word before, and knows
nothing of the difference. Most words are zero and take one byte. The worst case is 627 bytes, and it has to fit a
record's label, so a model may have 64 exact statistics.

## What it costs

Exact transitions take no fast path, so the storm names its quantum. In the sandbox, on one core of an AMD EPYC:
7 ns for a transition of two fields in a `nearby` loop, against 2.3 ns with a quantum.
