# 1042. A replay stopped twice on one wrong block

Status: current

**How it showed.** We staged two of the cases that [976](976-a-wrong-base-outlived-a-restart.md) had only read. In both, a sound machine reused a wrong block that stayed as the base of a right one,
and the next replay stopped and blamed it. No wrong cell was served, and clearing the failure once more ended it.

| sequence | cause | fix |
|---|---|---|
| The failure was cleared 50 ms after the nodes had heard of it | a running node freed the block only at its next review of chains, and not at all once the iteration was open | a node that sees a recomputation fail, and has such a base, joins again. It takes no step until it has freed the block |
| A node started while its writes failed | the rewriting gave up, and the node joined as if its disk worked | it takes no work until a probe succeeds. The rewriting is tried before each probe |

A model's own failure comes after the newest commit, so it makes no node join again.

**Tests.** `a_failure_that_is_cleared_as_soon_as_all_have_heard_of_it_does_not_stop_the_next_replay` and `a_node_that_cannot_rewrite_a_wrong_base_takes_no_work_until_it_has`.
Each fails on six seeds of six without its fix, and passes on 40. The second starts its node just after an audit of holders, for the reason in
[971](971-a-wrong-base-stopped-every-later-replay.md).

**Cost.** After a failed recomputation, such nodes are out of work while they rewrite those chains.

**What remains.** A node that hears of the failure and of its clearing together marks nothing, and the replay can stop once more. The ledger keeps no trace of a cleared failure.
The README lists this, and `a_failure_that_is_cleared_before_a_node_has_heard_of_it_does_not_stop_the_next_replay` is expected to fail.
