# 1282. A link with a node's prefix made another file private

Status: current

Area: security and limits

**How it showed.** A link in a node's folder, with a name such as `cluster-ca.pem` or `raft.log`, led to a file that others read. The next start changed its mode to 0600, as in [1091](1091-a-link-closed-another-file.md).

**Cause.** [1160](1160-a-linked-log-stayed-readable.md) followed every link whose name began like one of the node's.

**Fix.** The node follows only the whole names of the files in which it keeps something.

**Test.** `test_a_link_in_a_nodes_folder_does_not_close_a_file_that_is_not_the_nodes`. Its two new cases fail without the fix.

**Cost.** None. The files that are named for the cluster and the address are empty.
