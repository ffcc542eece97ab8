# 1262. Two reads on full disks kept all other requests out of a node

Status: current

Area: memory

**How it showed.** In an attack on [1063](1063-large-reads-on-full-disks-in-pieces.md), six readers asked one node of 128 MiB for large windows of three old commits. Every answer was right.
But a read of a few stored cells waited 3.5 s, until the cones had ended. With a slower model, it would get 429 after 120 s.

**Cause.** Each such read takes at most half of the share for requests, so two take all of it.

**Fix.** They take at most half together, and the others wait (`gateway/read.rs`). A read that waits holds none of the share.

**Test.** `test_a_large_window_of_an_old_commit_on_full_disks_is_computed_in_pieces` now has three readers, and watches the share. It fails without the fix.

**Cost.** A node computes one large window at a time, and no longer two. [1230](1230-one-large-read-on-full-disks-kept-the-others-waiting.md) allows two again.
