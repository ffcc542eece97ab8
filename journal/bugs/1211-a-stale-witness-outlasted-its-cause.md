# 1211. A stale witness outlasted its cause

Status: replaced by [1450](../1450-one-fault-model-for-the-voters.md)

Area: voters and members

**How it showed.** An attack on [1202](1202-the-witness-on-a-full-file-system.md), on three real nodes. A's file system took no new file for a second, and was mended. The cluster was idle, and later restarted with one empty disk.
It waited for `stratus declare-lost`, though A's folder was sound. This broke P42.

**Cause.** Only a flush of the log tried to replace `raft.stamp.stale`, and an idle voter flushes nothing.

**Fix** (`disk.rs`). The check that an idle voter makes of its file each second tries too. A copy from before or during the failure is noticed as it is after a flush.

**Test.** `test_an_idle_cluster_needs_no_operator_once_a_full_file_system_takes_files_again` fails without the fix.

**Cost.** One `stat` a second.

**What stays.** The wait, if the file system still takes no new file when the node stops. That cost of 1202 was missing from the known issues, as was that of inodes that change at every mount
([1201](1201-two-copies-were-taken-for-a-restore.md)). Both are now there, with `full_file_system_and_an_empty_disk_stop_three_nodes.py`.
