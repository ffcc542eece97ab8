# 324. The last sweep, and the defects that are still open

Status: true of 0.2.0. The [index](bugs/README.md) lists the fixes, and the README the [known issues](../README.md#known-issues)

`stratus-simulator` ran 20,020 fresh seeds on the code of c7d26b1, in eleven ranges of 1,820 from 910340000, 910350000 and so on.
No seed gave a wrong answer. **Three stalled**, and none is diagnosed. Each replays with `--trace SEED` at that commit.

| seed | what the checker waited for in vain | the last thing logged |
|---|---|---|
| 910370362 | every node is ready or has left | the founder drains, six seconds into the run |
| 910370769 | all copies are rebuilt, with two of five machines down. At least one block of a retained commit stays at two copies | leases end |
| 910370926 | iteration 15 commits | a new plan, and iterations up to 13 start |

Other open defects, the most serious first:

| defect | entry |
|---|---|
| A cluster of two can elect two leaders, if `--lost-voter` is left on and that node starts from an old disk | [320](320-what-a-declaration-of-loss-can-promise.md) |
| A machine with several nodes can hold two votes while several voters are replaced | [321](321-a-leader-is-not-replaced-on-its-own-machine.md) |
| A faulty processor's first computation is trusted, even if it ends after the commit | [290](290-a-recomputed-block-counts-once-it-is-verified.md) |
| `--lost-voter` does not name the cluster, so an id from another cluster's status is accepted | [323](323-ids-from-another-cluster.md) |
| A restart takes 30% longer in an aged cluster, so the ageing run fails | [293](293-what-the-full-ageing-run-showed.md) |
| With 1,000 nodes on one machine, the disk grows from cycle to cycle | [281](281-a-thousand-nodes-with-fewer-plans.md) |
