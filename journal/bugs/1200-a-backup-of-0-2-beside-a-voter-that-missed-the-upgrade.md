# 1200. A backup of 0.2.0 lost commits beside a voter that had missed the upgrade

Status: replaced by [1450](../1450-one-fault-model-for-the-voters.md)

Area: voters and members

**How it showed.** On real nodes, with the golden folder. B holds its folder of 0.2.0, while A and C are upgraded and confirm a token. A is put back from its backup of 0.2.0, and C starts on a mistaken `--dir`.
A and B elected a leader, and the token was gone. This broke P45. [1023](1023-an-upgraded-log-is-not-a-restored-one.md) had left it open, because A and B hold what two voters hold at an upgrade with one empty disk.

**Cause.** That upgrade was made to go on with no operator. But [872](872-a-log-knows-that-it-was-copied.md) already prefers a wait wherever a log is known to be possibly old.

**Fix** (`quorum.rs`). A bare majority beside empty disks has no marked log, with no exception. A log of 0.2.0 is marked as a copy, as in 1002, so the third mark is gone.
The rule only takes quorums away, so it can cause nothing but a wait.

To compare the file's times of birth and of change would have kept that upgrade automatic. It was not built: it misses a plain `cp -r` or a snapshot of 0.2.0, and needs a fourth mark.

**Tests.** `test_a_backup_from_before_the_upgrade_does_not_go_on_with_a_voter_that_missed_it` loses the token without the fix. `test_an_upgrade_with_a_lost_disk_goes_on_after_a_declaration` has the other history.

**Cost.** An upgrade from 0.2.0 at which one of three voters, or two of five, have empty disks needs one `stratus declare-lost`. That breaks P42, and is part of the known issue of a copied folder beside an empty disk.
A voter reports one of two marks again, in the same byte.
