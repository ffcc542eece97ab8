# 3608. A batch's copies on slow links were given up while they moved

Status: current; [5200](5200-a-node-uploaded-one-batch-several-times-at-once.md) has the cause of the delay that was left

Area: leaders and links

**Who found it.** An outside test of power cuts, failing disks and slow links, on real nodes.

**How it showed.** With links of 1 Mbit/s between nodes, a batch of 4 MB was never acknowledged (P25, P28). Nothing was lost.

**Cause.** `transfer/upload.rs` gave up after 40 fixed delays.

**Fix.** The 40 delays count from the last sign of progress, for every upload: batches, pieces and files. A link does not say how much of a call it has delivered, but it fails a call whose bytes have stopped.
So the gateway asks the holder every 2 s whether the body has arrived, and "not yet" beside an open call is progress (`transfer/progress.rs`).
An open call alone would not do: a node whose main thread hangs keeps its connections alive, and with no leader nothing would end the upload.

That was not enough for four nodes with a short queue on each link. The hedges overflowed the queues, connections fell silent, and each lost its copy. So if no peer has a copy after six delays, though bytes move,
the copies go one at a time, and a node whose call fails is asked again.

| build | acknowledged within the test's 110 s |
|---|---|
| the limit counts from progress | 0 of 2 |
| and the hedges end | 4 of 7, in 61 to 109 s |
| one copy at a time, with retries | 5 of 6, in 62 to 99 s. In the sixth no gateway had given up |

Two copies need about 45 s. A copy whose connection fails still begins again, and the client sends the batch to three gateways, whose traffic meets. To resume a copy, a holder would have to keep parts of uploads, which was not built.

**Cost.** An upload on a slow link keeps its memory for as long as it moves.

**Tests.** `test_slow_links.py`, and `slow_links.rs`, which also requires that an upload outlasts its connections, and ends if its holders hang.
