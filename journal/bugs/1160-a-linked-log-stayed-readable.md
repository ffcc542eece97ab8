# 1160. A node's log behind a link stayed readable

Status: current

Area: checks and costs

**How it showed.** SECURITY.md was read against [1091](1091-a-link-closed-another-file.md). A `raft.redb` with mode 0644 that was moved to another disk, and linked, kept its mode.
It holds the ledger.

**Cause.** The node followed only the link named `records`.

**Fix.** It follows a link that has the name of any file that a node writes.

**Test.** `test_a_nodes_file_that_was_moved_to_another_disk_is_made_private` now also moves `raft.redb` and `epochs`. Both cases fail without the fix.

**Cost.** None.
