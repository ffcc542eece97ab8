# 1086. A node's file behind a link stayed readable

Status: current

Area: security and limits

**How it showed.** In an attack on [725](725-private-files.md), `records` was copied to another disk with mode 0644 and linked from the node's folder. It kept that mode after a start.

**Cause.** The node passed over links, and a private folder does not protect what lies outside it.

**Fix.** It follows links to files, if they are its account's.

**Test.** `test_a_nodes_file_that_was_moved_to_another_disk_is_made_private`.

**Cost.** None.
