# 5709. `prune` deleted what a tag's damaged state could be recomputed from

Status: current

Area: the archive

**Who found it.** An outside test of the operator's tools.

**How it showed.** One bit of a tagged state was flipped. `prune` succeeded, and after a restore the tag could not be read.

**Cause.** `prune` deleted the earlier states first, and then tried to copy the pinned one. It passed over the damage that it found.

**Fix.** The horizon moves to a pinned state only once that has two sound copies. A damaged one is written again from the cluster. If the cluster lacks it, the horizon stays at the state before, and `prune` names the file after it has pruned all else. A step that runs out of time moves the horizon as far as it got, so the next does not read those states again.

**Test.** `test_pruning_keeps_what_a_tags_damaged_state_is_recomputed_from`, `test_pruning_mends_a_tags_damaged_state_that_the_cluster_holds`.

**Cost.** The manifests that the horizon passes are read twice. A simulation whose pinned state cannot be mended is not pruned beyond it, until the file is put back or the tag is removed.
