# 1148. A busy leader takes more than admission left for it

Status: current

Area: checks and costs

**How it showed.** The leader of [1146](1146-the-threads-caches-of-a-small-node.md). With that fix, and with `--flood` and `--forecast` on four nodes, a leader that ran jemalloc's profiler still reached 128 MiB.

**Cause.** The profiles show no single large holder. At its highest, 88 MiB had no reservation:

| what | MiB |
|---|---|
| the program's code | 28 |
| the allocator's metadata, and pages that are partly used | 10 |
| the catalog and the store's index, of about 20,000 records | 9 |
| the ledger | 7 |
| the rest, in many small parts: tasks, messages in transit, connections, and values whose reservations lag | 34 |

Admission let runs share all of `--memory` but 80 MiB ([700](700-what-faults-on-small-nodes-found.md)).

**Fix.** It leaves 96 MiB. Nodes of 384 MiB or more left that already, and what one run may take alone is the same, so the sizing guide's main job is admitted as before.
The simulator's nodes have at most 1 MiB, or 1 GiB, so its runs are the same too.

**Test.** `runs_that_share_a_small_node_leave_room_for_a_busy_leader_and_a_small_step` checks only the arithmetic. The peak itself depends on timing, and is seen in the audit.

**Cost.** Runs that go together share 32 MiB of a node of 128 MiB, and no longer 48. On a node of 256 MiB they share 160, and no longer 176. The others take turns.

**What remains.** This is slack, and no bound. The catalog and the ledger grow with the number of records, and only the caches give way to them ([1263](1263-many-small-batches-pass-a-nodes-memory.md)).
With 1145 to 1149, seed 3471950 peaked at 111 MiB in one run on five busy cores.
