# 1149. Large parcels that were in use added up at a small holder

Status: current

Area: checks and costs

**How it showed.** On busy cores, `test_uploads_from_large_nodes_wait_for_room_at_a_small_holder` reached 129 to 134 MiB of 128 in 7 of 64 runs, before [1145](1145-a-read-held-its-window-twice.md) to 1148 and after them.

**Cause.** A batch of 16 MB, the largest that such a node takes, is a parcel of 22 MiB, and 30 with its index. While other nodes prefetch, the holder had one parcel in use, loaded the next, and received a third.
One load and one upload may always go, and a parcel in use cannot be evicted.

**Fix.** A parcel of over an eighth of the memory, and over 16 MiB, is read in pieces, as a parcel that is too large for its holder already was (`storage/mod.rs`). The simulator has no such parcel.

**Test.** `test_a_small_holder_never_has_its_largest_parcel_in_memory_whole` fails without the fix. The test above is unchanged, and fails only now and then without the fix. With it, 20 runs under the same load reached 98 to 107 MiB.

**Cost.** Such a parcel is read from the disk for each request. That concerns only batches close to the largest that a node may take. It was not timed.
