# 1002. A folder from before the upgrade lost commits beside an empty one

Status: replaced by [1450](../1450-one-fault-model-for-the-voters.md)

Area: voters and members

[1023](1023-an-upgraded-log-is-not-a-restored-one.md) has since given such a log a mark of its own, because this fix lost commits beside a later copy.

**How it showed.** On the golden folder of 0.2.0. Three voters are upgraded. B stops, and A and C confirm a token. A is put back from its backup of 0.2.0, and C starts on a mistaken `--dir`.
A and B elected a leader, and the token was gone. [872](872-a-log-knows-that-it-was-copied.md) had named this case, and tried no fix.

**Cause.** A log of 0.2.0 records no file, so it was taken for the original.

**Fix** (`origin.rs`). It counts as a copy until its voter has caught up. At the upgrade all voters are then copies, which go on as a restored cluster does. The golden folder starts with any one of its three folders emptied.

**Test.** `test_a_folder_from_before_the_upgrade_waits_beside_an_empty_one` loses the token without the fix.

**Cost.** A voter that has not caught up since the upgrade makes the others wait for `stratus declare-lost`, if they need it for a bare majority beside empty disks. That is the known issue of a folder that was moved by copying.

**What stays.** If the lagging voter has not caught up since the upgrade either, both are copies. They then hold what two voters hold at an upgrade with one empty disk, which must go on.
