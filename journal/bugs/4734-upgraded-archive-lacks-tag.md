# 4734. An upgraded archive can lack a tagged commit that the cluster holds, while `status` says "up to date" and `verify` passes

Status: current

Area: the archive

**Who found it.** An outside test of the operator's tools.

- **Harm:** lost data (after a restore)
- **Promise:** P4, P151, P82, P155.
- **Already half known:** the changelog has an upgrade step for it ("An archive that an earlier release began after a `set_aside` lacks the commits from before it. Unset it and set a new one").
  That step works, and is the control. But it is in neither upgrades.md nor known-issues.md, no tool tells an operator that it applies (the service sets files aside unasked),
  and it gives up reading all that only the old archive has.
- **How it showed:** Under 1fa55793: tag commit 3, set a batch aside, run to 160, set an archive. Upgrade. `archive status --wait`: up to date. `verify`: all checks passed. The tag reads.
  Lose the cluster and restore: success, but reading the tag is an ExpiredError ("To keep a commit, tag it"). Found by a random workload, and repeated by the script.
- **Cause:** fix 3206 applies only when a watermark begins (crates/ledger/src/archive/mod.rs:421, `update_watermark`, `archive_predecessors_first`).
  `upgrade_to` (formats/mod.rs:168) does not archive the predecessors' commits that an existing watermark skipped, and `verify` does not check that each tag has a state.
- A second random seed lost a tag that was made **after** the upgrade, on a commit from before the old `set_aside`.

**Fix.** At a new epoch, a simulation whose archive began after one of its predecessors is archived again in a new folder. Manifests are in the order of their commits, so earlier ones cannot be added to the old folder. That counts as deleted, and can be undeleted beside the simulation until it is pruned.

**Test.** `test_an_upgraded_cluster_archives_the_commits_that_it_had_left_out`, on a recording of that release.

**Cost.** Such a simulation's retained states and inputs are written once more. Its expired commits are then read through `undelete --name`.
