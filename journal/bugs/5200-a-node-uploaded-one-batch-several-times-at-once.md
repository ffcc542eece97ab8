# 5200. On slow links, a node uploaded one batch several times at once

Status: current; completes [3608](3608-copies-on-slow-links-are-given-up.md)

Area: leaders and links

**Who found it.** An outside test of power cuts, failing disks and slow links, on real nodes.

**How it showed.** With links of 1 Mbit/s between four nodes, a batch whose copies need about 40 s was often not acknowledged in 110 s (P25, P28).

**Cause.** The client hedges a slow request, and gives up an attempt whenever it has three. A node stores a batch even if its client has gone, and took each attempt for a new batch.
So the slower an upload was, the more uploads shared its link. They also went on after another node had recorded the batch.
Entry 3608 blamed copies that begin again when a connection fails. The sockets' counters showed few of those, and two or three copies leaving every node most of the time.

**Fix.** At each node, an attempt at a batch of 1 MiB or more waits for the one before it, and then finds the batch recorded or sends it itself. It does not take over that attempt's error, which may be older than its own request.
Any upload ends as soon as the ledger has all its batches. Small batches already share two uploads at most.

| build | acknowledged within 110 s |
|---|---|
| before | 1 of 4, in 99 s |
| after | 9 of 9, in 63 to 74 s |

**Cost.** Each upload looks up one id whenever the ledger changes.

**Tests.** `a_large_batch_that_is_sent_again_while_its_copies_move_is_copied_once` and `an_upload_ends_once_another_node_has_recorded_its_batch`.
