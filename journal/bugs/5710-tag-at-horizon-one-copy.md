# 5710. A tag's state at the horizon of pruning had one copy

Status: current

Area: copies and disks

**Who found it.** An outside test of the operator's tools.

**How it showed.** After `prune`, the oldest state was also a tag's. One flipped bit in it lost the tagged commit.

**Cause.** The state at the horizon was always taken for a mere reserve, which needs no second copy.

**Fix.** `prune` and `verify` ask the same function whether a pinned commit is recomputed from a state.

**Test.** `test_a_tags_state_at_the_horizon_of_pruning_has_a_second_copy`.
