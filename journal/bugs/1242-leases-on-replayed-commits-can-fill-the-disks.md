# 1242. Leases on replayed commits can fill the disks

Status: current

Area: copies and disks

[1108](1108-attacks-on-1040-to-1042-and-1142.md) read that the leader charges a replayed leased commit a tenth of a state, although it is often whole. It could not fill a disk that way. The simulator can.

Three disks had 2,500 KiB each, and readers leased 48 commits of 32 KiB.

| commits | the fullest disk | when the run went on |
|---|---|---|
| replayed, 7 seeds of 12 | 2,432 KiB | the disks filled, and all 48 leases ended |
| replayed, the other 5 | at most 896 KiB | the leader had ended most leases before |
| computed for the first time, 2 seeds of 2 | 2,384 KiB | all 48 leases ended |

So the tenth is only an estimate. It is as wrong for first computations whose differences are not small, as it was in 0.2.0. In every case the run went on, and each replayed commit that was read again had the right bits.

**This breaks no promise.** The guarantees of 0.2.0 say that a lease lasts less long if leases outgrow the disk, and that a simulation's leases all end if its run has no other room.
Here the leased commits themselves take 97% of the disks. In [1107](1107-a-rewritten-chain-filled-the-disks.md) they took a tenth, and the nodes' own rewriting took the rest.

**We did not charge a whole state.** The ledger knows neither a record's size nor whether it is whole. It would charge the raw size, and so end leases that fit today, such as those of a field that compresses.
For a commit past its retention, that is a certain 410 in place of a possible one.

**Test.** `leases_on_replayed_commits_that_fill_the_disks_stop_neither_the_run_nor_a_reader`.
