# 1142. A node that joined during a replay kept a wrong base

Status: current

Area: checks and costs

**How it showed.** In a second reading of the tests of [976](976-a-wrong-base-outlived-a-restart.md). 161c1f05 took out the freeing of suspect blocks just after a join, and deleted the scenario that needed it.
Put back, the scenario failed on 18 seeds of 40, one of them among its own six: a node was listed for a right block that it held only as a difference from a wrong one. No wrong cell was served.

**Cause.** Before its join, a node keeps the suspects of open iterations, since it may have given receipts for them. They then stayed until its next review of chains.

**Fix.** That commit is undone. The join voids those receipts, so the node frees the remaining suspects just after it. It gives no receipt of its new incarnation until that is done.

**Test.** `a_node_that_joins_during_a_replay_does_not_reuse_a_wrong_base`, as it was. It passes on 100 seeds of 100.

**Cost.** A node that joins during a replay rewrites the chains of the open iterations before it reports or works. It was not timed.
