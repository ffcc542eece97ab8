# 872. A log knows that it was copied

Status: replaced by [1450](../1450-one-fault-model-for-the-voters.md)

Area: voters and members

[1001](1001-a-copy-that-is-written-in-place.md) and [1002](1002-a-copy-from-before-the-upgrade.md) have since removed two of the cases that stay.

**How it showed.** Two known issues lost commits with an old disk beside an empty one: a voter whose folder was elsewhere, and a copy from when there were three voters.
[610](610-limits-that-cannot-be-removed.md) shows that the voters cannot tell either from a restart with one empty disk, if the old disk looks just as it did.

**Cause.** It need not look the same. A folder that is put back with `cp`, `rsync` or `tar` has new files, and nothing looked at that.

**Fix** (`origin.rs`). The log records the inode and the time of birth of its own file. A log that is found in another file is marked as a copy until its voter is proven, through any number of restarts.
A bare majority beside empty disks is no quorum if it has both a copy and a voter that is not one. If all are copies, the cluster was restored or moved as a whole, and goes on as before.
The mark never makes a quorum, so a wrong one can only cause a wait.

The time of a file's last change would also show a copy that is written into the existing file. But `chown -R` changes it too, and some launchers run that at every start.

**Tests.** The simulation's `copies.rs`, `test_a_copied_folder_waits_for_a_voter_that_runs_on_an_empty_one`, and the planted bug `copy-goes-on-beside-an-empty-disk`. The random seeds put back both copies and snapshots.

**Cost.** One value in the log, and one flush when a copy has caught up. If one voter's folder is moved by copying it, and another is emptied before that voter has caught up,
three voters wait for `stratus declare-lost`. So do five with two empty disks.

**What stays.** Both losses remain if the old disk is a snapshot of the whole file system, or the copy is written into the very file that it was taken from, or it was made by 0.2.0.
A snapshot has every bit that the disk had, so no evidence on that disk can differ. The lagging voter was down, so none on its disk can. The empty folder has nothing.
Evidence would have to be outside the folders, on the machine, which the same snapshot may restore, or on nodes that are not running. The two scripts now roll the files back in place.
