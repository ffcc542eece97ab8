# 717. No client could reach the fix for reads on full disks

Status: current, and extended by [1063](1063-large-reads-on-full-disks-in-pieces.md)

Area: memory

**How it showed.** On real processes whose disks took no writes, even a window of 10 by 10 cells of an old commit answered 503.

**Cause.** [713](713-reads-without-disks.md) changed the request `Read`, which the simulator sends. The HTTP server sends `TryRead` and then `Replay`, so that a waiting read holds no memory.

**Fix.** When the replay is unavailable, the server reserves the answer's memory and sends `ReadInMemory`.

**Test.** `test_reads_of_an_old_commit_on_full_disks_are_computed_within_the_memory` makes nine such reads at once on nodes of 128 MiB. It fails without the fix.

**Cost.** That of 713. The wait for the replay was 40 s in these runs, since its restart counts as progress.

**What is left.** A window whose cone does not fit still answers 503. That is not unavoidable where the state fits the memory of all nodes, so it was a known issue until 1063. A replay that commits without disks was not tried.
