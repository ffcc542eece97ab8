# 630. A postponed shard is retried within its own task

Status: current

Area: leaders and links

**How it showed.** A forecast with a crowd of observations never committed again after one moment of contention for memory, either
with another user's step or among its own four threads. The cluster was idle.

**Cause.** A postponed shard recorded nothing, and left its retry to the loop in `IterationWork::compute`. That loop goes round only
when all of the node's tasks have ended, and one of them was the block's step, which waited for that shard.

**Fix.** The shard's task retries it, after the same delay. The simulator has a new fault, which postpones every kernel call of a node.

**Test.** `a_shard_that_found_the_memory_taken_is_tried_again` failed before the change.

**Cost.** The shard keeps its inputs between attempts.
