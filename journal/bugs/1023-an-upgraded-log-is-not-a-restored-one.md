# 1023. A folder of 0.2.0 went on with a later copy

Status: current

Area: leaders and links

[1200](1200-a-backup-of-0-2-beside-a-voter-that-missed-the-upgrade.md) has since fixed what stayed, and taken the third mark out again.

**How it showed.** An attack on [1002](1002-a-copy-from-before-the-upgrade.md), with folders that nodes of 0.2.0 wrote. B is down at the upgrade of three voters, and is declared lost. A's folder is copied.
The cluster grows to five voters, and confirms a token. All stop. A is put back from its copy, C is emptied, and B returns. A and B elected a leader, and the token was gone. Before 1002 they waited. This broke P45.

**Cause.** Voters go on beside an empty disk if all are copies, which is taken for a restore. 1002 made B's sound folder a copy too.

**Fix** (`origin.rs`, `quorum.rs`). A log of 0.2.0 gets a mark of its own until its voter has caught up. If it is copied meanwhile, it becomes a copy. A bare majority beside empty disks needs
the same mark on all its logs. So the voters wait wherever they did before 1002, and wherever they did after it.

**Tests.** `test_a_folder_from_before_the_upgrade_does_not_go_on_with_a_later_copy` loses the token without the fix. Also `a_bare_majority_beside_an_empty_disk_needs_logs_with_the_same_mark` and the test of `origin.rs`.
The simulation has no logs of 0.2.0, so none of its seeds reaches this mark.

**Cost.** A voter reports one of three marks where it reported one of two, in the same byte. A restore with an empty disk waits for `stratus declare-lost` if some of its voters had been upgraded and others had never been started since.

**What stays.** If A's copy is from 0.2.0 too, the token is still lost, as it was before 1002. A and B then hold what two voters hold at an upgrade with one empty disk. The README's known issue now says so.
