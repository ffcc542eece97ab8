# 3725. While the large nodes of a mixed cluster are down, a sound simulation is marked as failed

Status: current

Area: memory

- **Who found it:** An outside test of the core.
- **Class:** crash or hang (an ordinary fault, on nodes of mixed sizes)
- **Promise:** P33, P25, P120
- **What a user sees:** Two nodes of 1 GiB and three of 128 MiB. An `Ordered` model commits twice. The two large nodes are killed, and come back after 15 s. The simulation is `failed` ('the model ran out of memory ... Reduce its reach') until an administrator clears it. operations.md says that a step over a node's pool fails its simulation; P33 says that no fault of a node does. From reading, the plan ignores this, so two small holders of one block would do the same with no fault, and so would a reader's replay.
- **Cause** (1fa55793): `crates/node/src/scheduler/memory.rs:103-104` returns `Failure::uncertain`, and `crates/protocol/src/coordinator/receipts.rs:94` accepts any two machines, though an enrolled member has room. It should be `crowded_out` (a pause) unless no member could hold it.
- **Showed:** 3 of 3; the control passes
- **Fix:** The failure carries the step's size. If some member's pool could hold that, even one that is down, the leader pauses the run with the figures and tries again. The planner still does not know that size, so a block that stays on two small nodes stays paused.
- **Test:** `test_a_step_that_only_absent_nodes_could_hold_pauses_its_run_until_they_return`.
