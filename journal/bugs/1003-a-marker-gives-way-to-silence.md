# 1003. A retired voter's marker no longer stalls a restore of 0.2.0

Status: current

Area: voters and members

**How it showed, and the cause.** See [879](879-a-retired-voter-in-a-restore.md). `stratus restore` cannot tell a marker that is in the backup from a later one. The first keeps an old disk from taking that folder for an empty one. The second makes the voters wait.

**Fix** (`restore.rs`). It need not tell them apart. A folder that has moved, and has no log, counts as silent: never as an empty disk, and never as a newer log. Any node may be silent for any time, so that is safe in both histories.
So in a folder with no label, the command records a move and then sets the marker aside.

**Tests.** `test_a_voter_that_came_and_went_after_a_backup_of_0_2_does_not_stall_its_restore` replaces the known issue, and fails without the fix.
`test_a_retired_voter_in_a_backup_of_0_2_does_not_help_an_old_disk_to_lead` has the other history. If the marker is only deleted, its cluster reports commit 3 as the newest after 6 was confirmed.

**Cost.** An old disk in such a backup is told to start the silent voter, where it was told of a newer log. Either wait ends when the real voters start.
