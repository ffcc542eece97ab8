# 1210. A voter that began with no witness never got one

Status: replaced by [1450](../1450-one-fault-model-for-the-voters.md)

Area: voters and members

**How it showed.** An attack on [1202](1202-the-witness-on-a-full-file-system.md), on three real nodes. A could not create `raft.stamp` when it became a voter, though it could soon after.
B stops, A's folder is copied, and A and C confirm a token two seconds later. The copy is written back into A's files, and C starts on a mistaken `--dir`. A and B elected a leader, and the token was gone. This broke P45.

**Cause.** A failure is recorded by renaming the earlier file, and a new voter, or one of 0.2.0, has none. The witness then looked as if it had been deleted, and was not tried again until a restart.

**Fix** (`witness.rs`). A log is not used until its folder has a new witness or a stale one. The voter says that its disk is failing, and tries every second, as when it cannot create the log itself.

**Tests.** `test_a_voter_does_not_begin_until_its_folder_can_show_a_copy_in_place` fails without the fix. Also `a_folder_that_can_get_no_first_witness_is_refused_and_one_with_a_stale_witness_is_not`.

**Cost.** A voter's first start needs one more inode. Later starts need none.

**What stays.** A running voter goes on if its folder allows neither a new file nor a rename, since a full file system must not stop it. Nothing in that folder can then change but the bytes that a copy overwrites.
That was found by reading, and the README names it beside the snapshots, with the file systems of [1001](1001-a-copy-that-is-written-in-place.md) that have no times of birth.
