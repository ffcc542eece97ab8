# 980. Attacks on the last fixes for memory, and a second reading of their tests

Status: current

Area: checks and costs

The reviewer wrote none of 708 to 714. All attacks used real processes on busy cores. A peak is the kernel's `VmHWM`.

| fix | weak spot | attack | result |
|---|---|---|---|
| 708 | a node's figure counts other runs' steps | an endless ordered run beside one whose lists never fit, for 60 s | only the second was paused, and the first committed in every second; 223 of 256 MiB |
| 710 | a caller takes the closed connection for a dead node | the leader is paused twice for 14 s, just after three large reads begin | all reads were right, and the run went on; 134 of 256 MiB |
| 711 | a grant ends while its gateway is paused | eight gateways are paused for 18 to 40 s | no deadlock, but 132 of 128 MiB: [718](718-a-grant-that-had-ended.md) |
| 711 | the limit on a batch | a file of wide rows, and one small node | refused: [719](719-files-for-small-nodes.md) |
| 711 | the limit holds only when a batch is sent | holders are given less memory | 227 of 128 MiB: [715](715-a-large-parcel-in-slices.md) |
| 713 | it was tested only in the simulator | 18 readers of an old commit, on disks that take no writes | all answered 503: [717](717-reads-without-disks-over-http.md) |
| 714 | an iteration waits for a review that never judges it | a replay through five iterations with new batches, beside an endless large run | right after one turn of 20 s; 105 of 128 MiB |

Only their author has attacked 715 to 719. For 715, the small node was killed in the middle of its copy, and its file was damaged once while it was stopped and once while it ran.
It noticed the damage in the running node, the answer was right, and it reached 95 MiB at most. The half copy keeps its disk space until a whole one is flushed.

With all these fixes, the nine original reproductions pass. The main job on eight nodes of 475 MB was admitted and right, and peaked at 437 MB.

## The tests that 708 to 714 changed

| test | verdict |
|---|---|
| `a_read_that_waits_for_full_disks_says_so` | Sound. Its assertion is the same, and its old conditions now have a test that demands an answer. Both send a request that the HTTP server does not, which hid 717 |
| `a_large_step_is_crowded_out_when_it_or_the_states_outgrow_the_node` | Stricter than the test that it replaces. It keeps the step that fits and the one that does not, checks the figure, and refuses the lone step that 708 showed to be a bug |
| the planted bugs `hung-forwarder-is-awaited`, `memory-idle-rows-kept` and `unverified-commit-is-built-upon` | Only their context changed. Each makes the same fault as before |

715 refits two more planted bugs. `sender-stores-parcels` has new context. `unreadable-record-is-released` now makes its fault in both places that withdraw a record.
