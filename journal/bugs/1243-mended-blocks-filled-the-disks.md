# 1243. Mended blocks filled the disks

Status: current

Area: copies and disks

**How it showed.** In an attack on [1240](1240-a-broken-chain-is-mended-from-both-holders.md), on three real nodes of 45 MB, with leases on 49 expired commits of 1 MB. Every block was damaged in iteration 5 on one holder, and in 6 on the other.
Both holders stored 43 commits whole. The disks reached 42 MB, and 47 leases ended, as in [1107](1107-a-rewritten-chain-filled-the-disks.md).

**Cause.** A mended block was always stored whole.

**Fix** (`PastStates::for_mending`). It is coded against the blocks before it, if the node has them and they are verified. It never takes the disk name of a remnant, since a failed write would then free that remnant.

We first tried to store the fetched link unchanged, and to count the remnants again. The disks still filled in three runs of four, since the old differences cannot rest on a block that has been stored whole.

**Test.** `consecutive_commits_are_mended_as_differences`. The planted bug is `mended-blocks-are-whole`. The case above now loses no lease, and the disks stay under 26 MiB, in four runs of four. One of them killed all nodes twice in the first seconds.

**Cost.** Such a commit again depends on a chain. Ordinary repair still copies blocks whole, as does mending where the commit before is not leased.
