# 703. Blocks in transit took nodes past their memory

Status: current

Area: memory

**How it showed.** Four nodes ran a state that three could just hold, and were paused in turn. Nodes of 768 MiB reached 923 MiB. Nodes of
256 MiB reached 318 MiB, and 287 MiB with no fault, beside readers and a busy disk.

**Cause.** A run's claim has its states, and the copies of one iteration. Nothing kept the rest small:

| cause | fix |
|---|---|
| A node asked for all the blocks that moved to it at once, and the source held every response until it was sent | a fetch awaits at most a 64th of the source's memory from it (`peers/fetch.rs`) |
| A request for copies assumed that records are a tenth of their blocks | the source ends a response at 4 MiB, and is asked for the rest |
| Iterations were open under two placements, and the claim has one | where memory is short, the old placement's iterations commit first |
| Steps and copies went on however far the disk fell behind | both wait while writes take over half of what is free |
| The pool learned of records up to a second late, and not at all while only a response held them | a record is counted from when it is stored until its last holder drops it |
| On busy cores, the thread that releases the allocator's free pages ran too late | the thread that allocates does so, if it could reach the threshold (`crates/server/src/allocator.rs`) |

No wait is for anything but a disk, a thread or an earlier iteration, so none can deadlock.

**Tests.** `where_memory_is_short_a_node_that_returns_waits_for_the_open_iterations` and `where_memory_is_short_steps_wait_for_the_disk` fail without
their fixes. `test_blocks_that_move_to_and_from_paused_nodes_go_a_few_at_a_time` stages the whole sequence, but its peak depends on timing,
so it can pass without them. The same runs now reach 733 MiB and about 250 MiB.

**Cost.** Where memory is short, a new plan or a node's return empties the window once, copies take more round trips, and steps wait for flushes.
With a full pool, a runner reads a record back from its disk for the second holder.
