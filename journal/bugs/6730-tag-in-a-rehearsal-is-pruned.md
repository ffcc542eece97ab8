# 6730. A cluster that was restored with `--read-only` confirms a tag that nothing keeps

Status: current

Area: the archive

**Who found it.** An outside check of a fix.
Harm: lost data. Promise: P4. Regression since 1fa55793: unknown (the fix of 6711 brought it).
**How it showed.** A second cluster is restored with `--read-only` at commit 200, and `tag("storm", 180)` succeeds there. The archive's own cluster runs on and prunes. The tag is still listed, and its read says "the archive is damaged" of a sound archive. 7f6ada3f refuses the tag. Control: a tag of commit 200. It showed in one run of one, and the control has not been run.
**Cause.** `Ledger::tag` (ledger/src/data/retention.rs) accepts a commit that only the archive has without asking `archive.writable()`, so the cluster that prunes never learns of the tag.

**Fix.** Such a tag is refused unless the cluster writes to the archive. A recall that finds a file missing there says that the owner may have pruned it. A tagged commit that only the archive has no longer answers `pin` with the advice to tag it.

**Test.** `test_a_retained_commit_can_be_tagged_after_a_restore_and_outlasts_a_prune`.
