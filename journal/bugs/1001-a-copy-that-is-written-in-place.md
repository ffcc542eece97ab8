# 1001. A copy that is written into the existing files is noticed

Status: replaced by [1450](../1450-one-fault-model-for-the-voters.md)

Area: voters and members

[1202](1202-the-witness-on-a-full-file-system.md) has since made it work on a full file system.

**How it showed.** [872](872-a-log-knows-that-it-was-copied.md) left two ways to lose commits beside an empty disk, "if the disk is a snapshot, or the copy is written into the very file that it was taken from".
Only the first had been shown to be beyond a fix. The second is `cp -a old/. folder/`, or `rsync --inplace`, with a copy that was made since the node last started.

**Cause.** The log's file keeps its inode and its time of birth.

**Fix** (`witness.rs`). The file `raft.stamp` holds its own inode and time of birth. A flush of the log replaces it with a new file, if it is a second old. An earlier copy of it then names another file,
and the log is marked as a copy. The file is never flushed, and says nothing if it is missing or damaged.

| option | why not |
|---|---|
| the time of the last change of a file | `chown -R` changes it too. A wrong mark is not harmless: if the sound voter is marked as well, all are copies, and they go on |
| a file whose name changes | `rsync --delete` removes it, and it breaks a copy that is under way |
| a new file at every flush | three more operations on the folder for each commit, to close a window of one second |

**Tests.** `test_a_copy_and_an_empty_folder_forget_no_commit_after_every_node_has_restarted` with `in_place`, for both sequences. Without the fix the voters do not wait. Also the tests of `witness.rs`.
The two known issues now bring back the inode of `raft.stamp` too, as a snapshot does.

**Cost.** A busy voter creates and renames one small file each second.

**What stays.** A snapshot, for which 872 and [610](610-limits-that-cannot-be-removed.md) show that no fix is possible. A copy in place that lacks less than a second of the log looks like one.
So may an older one, on a file system that has no times of birth and gives out the same inode again.
