# 713. A retained commit answered 503 on full disks, though it fitted in memory

Status: current, and extended by [717](717-reads-without-disks-over-http.md)

Area: memory

**How it showed.** Every disk refused writes. A read of a superseded commit answered 503 until there was room, however small the state ([689](689-copies-move-from-full-disks.md)).

**Cause.** A cone writes nothing, but it was used only where it is cheaper than a replay, and only on nodes whose disks take writes.

**Fix.** When a read's replay has made no progress and some disk is full, the read is computed as a cone with no budget (`gateway/read.rs`). Nodes with full disks
take part. Two machines must still agree, and the cone reserves its memory and has its reader's priority like any other.

**Test.** `a_commit_that_has_no_disk_space_for_its_replay_is_computed_in_memory`. It is the sequence of `a_read_that_waits_for_full_disks_says_so`, which expected the 503.
That test now gives its nodes too little memory for the cone, and asserts what it did.

**Cost.** Each such read first waits 20 s for the replay, and then computes its own cone twice. Nothing is kept for the next read.

**What is left.** Two iterations of the cone must fit an eighth of one node's `--memory`, and so must its rows. For a whole state that is a sixteenth. A reader can ask
for smaller windows. A state that would fit only in the memory of all nodes together needs a replay that commits without disks, which was not built.
