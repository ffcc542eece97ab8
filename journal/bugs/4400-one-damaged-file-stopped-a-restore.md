# 4400. One damaged file stopped a restore (K8)

Status: current

Area: the archive

**Who found it.** An outside test of the archive.

**How it showed.** One flipped bit in an archived batch or assignment made every later commit impossible to restore. So did one in a first state, or in the state that `prune` had kept for a tag.

**Cause.** Only documents and pages had second copies. States were taken to be recomputable, which needs an earlier state.

**Fix.** Whatever cannot be recomputed has a second copy, in `copies/`. Beside the first it would count twice for a program that reads the folder `batches/` as one table. `prune` copies a pinned state whose predecessor it deletes. `verify` mends either copy from the other, and adds those that format 3 lacks. Parity was rejected: it does not survive a missing file unless it spans files, and those are written by different nodes and pruned at different times.

**Test.** `tests/archive/test_second_copies.py`. Four older tests that need a restore to fail, or a file to come from the cluster, now damage both copies.

**Cost.** Inputs take twice the space and traffic in the archive, and `verify` reads both. They are encoded once.
