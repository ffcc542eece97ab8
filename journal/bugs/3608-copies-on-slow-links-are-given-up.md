# 3608. A batch's copies on slow links are given up while they move

Status: open

**Who found it.** An outside test of power cuts, failing disks and slow links, on real nodes.

**How it showed.** With links of 1 Mbit/s between nodes, a batch of 4 MB is never acknowledged (P25, P28). Nothing is lost.

**Cause.** `transfer/upload.rs` hedges over the same link, and gives up after 40 fixed delays.

**Fix.** None has been tried. The limit should count from the last progress, but the network layer does not tell the protocol how much of a call has been delivered. A longer fixed limit would only move the threshold.

**Tests.** `test_a_batch_is_acknowledged_however_slowly_its_copies_move`, which is expected to fail.
