# 1025. The log took the room of its next start

Status: current

Area: leaders and links

**How it showed.** An attack on [1004](1004-the-room-was-held-only-once.md). Three real voters started with 10 MiB free (tmpfs) and no room held, as after an upgrade. They worked for a while, and then restarted twice.
None could write its log again, and the cluster stayed down. Before 1004 they restarted. Nothing was lost.

**Cause.** The log took all the space that there was, and left `raft.redb.room` less than one copy of it.

**Fix** (`disk.rs`). The two files get their space in turns, 512 KiB at a time. A draft only takes over what the room held, until it has a room of its own.

**Test.** `a_nearly_full_file_system_gives_the_next_start_as_much_as_the_log` fails if one file is served first. It has no real file system, and does not cover the draft.
On real nodes, five restarts now pass with 3, 10 and 17 MiB free, and so do the eight of 1004.

**Cost.** 66 calls each time the log's length changes, where a disk with space had two.
