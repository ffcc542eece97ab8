# 1202. A copy in place went unnoticed on a full file system

Status: replaced by [1450](../1450-one-fault-model-for-the-voters.md)

Area: voters and members

**How it showed.** [1024](1024-attacks-on-the-newest-fixes-of-the-voters.md) found it by reading. On real nodes, another program keeps A's tmpfs full of data, or of inodes. A's folder is copied, B stops, and A and C confirm tokens for three seconds.
The copy is written back into A's files, and C starts on a mistaken `--dir`. A and B elected a leader, and the tokens were gone, in both cases. This broke P45.

**Cause.** The log has space held for it, and goes on. Each new `raft.stamp` needed a page and an inode, and a failure to replace it was ignored.

**Fix** (`witness.rs`). The stamp is now in the file's length, which needs no page. If no new file can be made even so, the old one is renamed to `raft.stamp.stale` until one can. A folder with that name in it counts as a copy.
An earlier copy either leaves that name in place, or has to make `raft.stamp` anew. A later copy contains it. Since [1201](1201-two-copies-were-taken-for-a-restore.md), a wrong mark can only cause a wait.

**Tests.** `test_a_copy_in_place_is_noticed_on_a_file_system_that_took_no_new_file` loses a token without the fix, with a copy from before the failure and with one from during it. The tests of `witness.rs` check that it takes no page.
Both sequences on tmpfs now wait. No other kind of file system was filled.

**Cost.** The file seems up to 64 KiB long. One copy in 65,521 has the right length by chance. A voter that restarts on a file system that takes no new file waits beside an empty disk, as a copy does.
