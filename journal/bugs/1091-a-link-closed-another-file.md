# 1091. A link in a node's folder made any file of its account private

Status: current, and extended by [1160](1160-a-linked-log-stayed-readable.md)

Area: security and limits

**How it showed.** In an attack on 1086, a link in a node's folder led to a file that others read. The next start changed its mode to 0600. For a node that runs as root, that could be `/etc/passwd`.

**Cause.** The node followed every link in its folder.

**Fix.** It follows only `records`, which holds its data.

**Test.** `test_a_link_in_a_nodes_folder_does_not_close_a_file_that_is_not_the_nodes`.

**Cost.** If one of its small files, such as `seeds`, is moved out of the folder and linked, that keeps its mode.
