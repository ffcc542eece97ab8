# 5742. Two branches wrote over each other's assignment

Status: current

Area: the archive

**Who found it.** An outside test of the operator's tools.

**How it showed.** Two branches assigned the same values to different iterations. Each `verify` then named a damaged coordinate, and wrote it again.

**Cause.** A store was named by its sequence and its values, but it also states its iteration.

**Fix.** The hash in its name includes the iteration. Manifests name their files, so old ones are read as before. A stretch that the last release began keeps the old names, since its parts may be written already.

**Test.** `test_two_branches_may_assign_the_same_values_to_different_iterations`.
