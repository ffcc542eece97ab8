# 1201. Two copies from different times were taken for a restore

Status: replaced by [1450](../1450-one-fault-model-for-the-voters.md)

Area: voters and members

**How it showed.** On real nodes. C goes down, and its folder is moved by copying it. The cluster grows from three voters to five, and confirms a token. All restart: A from a copy made before that, B empty, and the newer voters late.
A and C elected a leader, and the token was gone. That is one old and one empty disk among five, so it broke P44 and P45. No known issue named it.

**Cause.** If all the logs of a bare majority were copies, they went on beside empty disks as a restored cluster. Nothing shows that copies were made together. 877 and 1023 came from the same exception.

**Fix.** The rule of [1200](1200-a-backup-of-0-2-beside-a-voter-that-missed-the-upgrade.md) removes the exception, and with it the first leader's pardon for other copies (`leads_copies`).

**Tests.** `test_an_old_copy_does_not_go_on_with_a_lagging_voter_that_was_moved_by_copying` loses the token without the fix. Also `an_old_copy_does_not_go_on_with_a_lagging_voter_whose_folder_was_moved_by_copying` and `a_bare_majority_beside_an_empty_disk_has_no_copy`.

`a_cluster_that_was_copied_whole_survives_its_empty_disks_with_no_operator` required the exception. The same clusters must now wait, and then go on with every command after one declaration.
A second test requires no operator while the copies are a wide quorum.

**Cost.** A cluster that is restored or moved as a whole, less one of three voters' folders or two of five, needs one `stratus declare-lost`. That breaks P42, and is part of the same known issue.
So does a restart with that many empty disks on a file system whose inodes change at every mount.
