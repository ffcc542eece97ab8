# 3752. A data disk from before an acknowledged batch is accepted in silence

Status: current

Area: copies and disks

- **Who found it:** An outside test of the operator's tools.
- **Class:** other promise. Minor: it does no more harm than one old disk, and I saw no loss.
- **Promise:** P110 (if a data disk is older, "the node says so, changes nothing and does not start").
- **Takes:** a `--data-dir` that is put back from a copy which is one flush old, as after one small batch on an idle cluster.
- **What a user sees:** the node starts and is healthy. A copy that is ten batches old (`--control`) is refused.
- **Cause:** `crates/store/src/striped.rs:64-70` accepts any generation that all parts share, and the other label page always has the one before. So a flush that ended, and was confirmed, cannot be told from one that a crash cut short. Telling them apart needs a second write of the labels after the flush, such as when the node is idle or stops.
- **Showed:** 2 of 2; the control passed.
- **Fix:** once every disk is flushed, and before anything is confirmed, the other label page gets the same generation. That write is not flushed, since either of its values opens after a power cut.
- **Tests:** `striped.rs::a_disk_that_lacks_only_the_last_flush_is_refused`, and `test_several_disks.py::test_a_data_disk_that_is_one_flush_old_is_refused`.
- **Cost:** a node with several disks writes one more page to each with every flush.
