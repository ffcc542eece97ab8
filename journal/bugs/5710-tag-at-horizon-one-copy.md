# 5710. A tag whose state is at the horizon of pruning has one copy and nothing to recompute it from

Status: open

**Who found it.** An outside test of the operator's tools.
Harm: lost data (one flipped bit).
Promise: P156, P82; archive.md: a state "that `prune` has kept for a tag or `keep_every` has a second copy", and prune keeps "one further state, from which a damaged one can be recomputed".
How it showed: default retention, tag 100, run to 250, `prune`, a full `verify`. The archive has states 100 to 250 and no second copy. Flip one bit of states/100, restore: the tag cannot be read.
For a finished simulation that stays so for good. By the code it holds for any tag from 100 to 149, and always with `keep_every=50`. Control: run to 300, and the copy is made.
Cause: crates/archive/src/prune.rs:232 copies only states with `iteration < before`, and verify.rs:272 uses `pruned.before - 1`. The state at the horizon is taken for a mere reserve even when a pinned commit needs it.
