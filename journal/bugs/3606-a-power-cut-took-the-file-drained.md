# 3606. A power cut took the file `drained`

Status: current

Area: copies and disks

**Who found it.** An outside test of power cuts, failing disks and slow links, on real nodes.

**How it showed.** After a drain and a power cut the file was gone, so systemd would have started the node again (P189).

**Cause.** The file was flushed, and its folder was not.

**Fix.** The folder is flushed too.

**Tests.** `test_a_node_that_has_drained_still_says_so_after_a_cut`.
