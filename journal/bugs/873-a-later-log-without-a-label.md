# 873. A later log is found by its epoch, if the folder has no label

Status: current

Area: voters and members

**How it showed.** A backup of 0.2.0 was copied over its own folders, and was undone by a node that had become a voter since ([853](853-a-backup-of-0-2-0-over-its-folders.md)).

**Cause.** `stratus restore` knew a later log only by the folder's label, and 0.2.0 wrote none.

**Fix** (`restore.rs`). 0.2.0 did write epochs. A backup is made with every node stopped, so the cluster began a new epoch afterwards. A node joins before it is made a voter, and so
records the epoch in which that happens. The backup replaces that record with an older one. So `stratus restore` replays an unlabelled log up to the entry at which its voter was added,
and refuses the folder if the ledger is by then in a later epoch than the folder. The rest of the log is ignored, since a sound log may be just ahead of its node.

**Test.** `test_a_later_log_is_also_found_in_a_folder_of_0_2_which_has_no_label` replaces the known issue.

**Cost.** `stratus restore` reads the log once.

A sound folder can be refused if its log was compacted ahead of its node ([882](882-a-sound-folder-whose-log-is-ahead.md)).

**Not covered.** A node that was made a voter and retired again after the backup has a log with no entries. It cannot undo a restore, but the others may wait for "a newer log" until its folder is emptied and put back
([879](879-a-retired-voter-in-a-restore.md)).
