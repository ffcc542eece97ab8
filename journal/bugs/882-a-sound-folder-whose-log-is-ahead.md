# 882. A sound folder of 0.2.0 is refused if its snapshot is an epoch ahead

Status: current

Area: voters and members

[1006](1006-the-voters-limits-tried-again.md) has an attempt, and a way out that loses nothing.

**How it showed.** Foreseen by reading [873](873-a-later-log-without-a-label.md), and staged on real nodes of 0.2.0. Three nodes restart, and one cannot write its file of epochs. Its log goes on, and is compacted after 8 MiB.
All are stopped. `stratus restore` of this release then refuses that folder as one with "a voter's files from after the backup", and putting the copy back again cannot help. This breaks P55. Nothing is changed or deleted.

**Cause.** The check wants the ledger as it was when the voter was added. After a compaction it has only the snapshot, which is later, and does not say at which entry an epoch began.

**Why it stays.** These two folders both have no label, a file that ends with one epoch, and a snapshot in the next:

1. The node voted before the backup, and had not recorded the last epoch. The folder is sound.
2. The node began to vote after the backup, its log was compacted, and the backup was copied over it. The log would undo the restore.

To skip the check after a compaction would accept the second, which is the wrong answer that 873 removed. No change was tried. A check of all the backup's folders together could tell them apart, but the command sees one.

**The way out.** Mark the other copies, and start that node with an empty folder. It counts as a destroyed disk, so a pair also needs `stratus declare-lost`.

**Test.** The known issue `restore_refuses_a_folder_of_0_2_whose_log_is_ahead.py`. Without its compaction, the folder is accepted.
