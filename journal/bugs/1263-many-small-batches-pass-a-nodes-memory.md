# 1263. Many small batches take a node past its memory

Status: superseded by [1780](../1780-turns-for-work-that-does-not-fit.md)

Area: memory

**How it showed.** [1148](1148-what-a-busy-leader-holds.md) left slack and no bound, and this staged it. Batches of one row went to three nodes of 128 MiB, and no iteration was run.
The leader grew by 1.8 kB for each, and the others by 1.4 kB. From about 40,000 batches on, most got 429, but one request may always go. One node then passed 128 MiB. No node failed.

**Cause.** Each live parcel has entries in the ledger, the catalog and the store's index, and a sample of its keys on the leader. None of them can be evicted.

**Why it is open.** No fix was built. The simple one refuses batches beyond a count that the smallest node sets. That would refuse input that cannot be replaced, on a guess of these sizes,
and one small node would set the count for a whole cluster. A bound needs parcels that are merged, or an index on the disk.

**Test.** `many_small_batches_pass_a_nodes_memory.py` is expected to fail. It uses nodes of 64 MiB, which 17,000 batches fill. `--full-size` gives nodes of 128 MiB.
