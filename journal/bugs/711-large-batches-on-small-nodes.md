# 711. Large batches took gateways and holders past their memory

Status: current, and extended by [715](715-a-large-parcel-in-slices.md), [718](718-a-grant-that-had-ended.md) and [719](719-files-for-small-nodes.md)

Area: memory

**How it showed.** An attack on [707](707-forwarded-messages.md) sent large batches through a small forwarder. The node passed its memory with no link cut too.

| case | `--memory` | peak |
|---|---|---|
| a node of 4 GiB takes two batches of 12 million rows, and a small node holds them | 128 MiB | 309 MiB |
| eight large nodes take batches of 16 MB at once, and a small node holds them | 128 MiB | 208 MiB |
| small nodes join, and repair gives them batches of 80 MB | 128 MiB | 261 MiB |
| a node sorts a batch of 30 MB | 128 MiB | 135 MiB |
| a node sorts a batch of 32 MB beside a large run | 256 MiB | 270 MiB |

**Cause.** A batch was measured only against its gateway, and only at its size as sent. Sorting takes 2.5 times as much again. A holder learned of an upload when it had arrived.

**Fix.**

- A batch may have an eighth of the smallest member's memory, whichever node takes it. That was already a user's limit at that member.
- A gateway reserves the memory for sorting. A batch that passes the share for requests gets 429 while runs leave no room for it.
- A gateway asks a holder for room before an upload of over 512 KiB (`transfer/room.rs`). A grant waits only for its body and the disk, and has a timeout.
  The sorting of a large batch takes a turn in the same queue, and gives it up before the upload, so two gateways cannot wait for each other.
- Repair prefers nodes with the memory for a batch, and a batch never moves to another for the sake of disk space.

**Tests.** In `test_memory.py`, each of which fails without the fix: `a_batch_that_the_smallest_node_could_not_hold_is_refused_at_any_node`,
`uploads_from_large_nodes_wait_for_room_at_a_small_holder`, `a_large_batch_is_not_repaired_onto_a_small_node_that_joined_later` and `a_large_batch_waits_while_a_run_leaves_no_memory_to_sort_it`.

**Cost.** One member of under 2 GiB limits the size of everybody's batches. Fewer batches are sorted at once. A large upload takes one more round trip.
Beside an endless run that fills a small node, a large batch is refused until it is sent in smaller ones.

A small node that joined later, and was the only machine left for a third copy, still passed its memory. [715](715-a-large-parcel-in-slices.md) fixed that.
