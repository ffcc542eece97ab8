# 709. A review of the fixes 701 to 705, and of their tests

Status: current

Area: memory

The reviewer wrote none of them. The review found the peaks of [706](706-lists-before-they-grow.md), [707](707-forwarded-messages.md) and [708](708-lists-beside-a-large-state.md), and no deadlock.

**Waits.** Each new wait was read for a cycle. The items of one fetch belong to one iteration, so none waits for another. A step takes its room only once it has
all its inputs. Draining a window never delays a reassignment. The cones' queue is not the queue of the loads that a cone waits for.

| attack | result |
|---|---|
| Four real nodes of 256 MiB, with states of 182 and 190 MiB. Nodes were paused, killed or refused writes, each within 3 s of another's return | every run went on within 9 s; the peak was 215 MiB |
| The same in the simulator, and a hung node and a hung disk (`a_node_that_fails_while_steps_and_plans_wait_for_memory_stops_no_run`) | every run went on |

The peaks of 258 to 264 MiB that were once seen at the very limit did not return. A hung disk was not staged on real processes. 701, 702 and 705 were only read.

**Changed tests.** None is less strict than before.

| change | verdict |
|---|---|
| The fixture takes a shape; `set_memory` and `restarts` are helpers | the same limits, workloads and assertions |
| The ensemble has 40 members, not 24 | stricter. It took 62 s on a loaded machine, and has no time limit of its own |
| The small node's test has a second case | the first case is the same. The second watched one of its three small nodes, and now watches all |
| The simulator's disk checker copies payloads | it decodes the same bytes, and compares no addresses |
| Four new scenarios | they use simulated time, so load does not matter |

**The test of 704** failed in only one of three runs without its fix (356 MiB, against 215 and 217 MiB), since its peak depends on timing. It stays.
`a_module_is_given_no_large_arena_before_it_is_reserved`, in `crates/kernel/tests/hostile.rs`, now checks the rule itself, and does not depend on timing.
