# 1343. A copy from before a restore does not catch up

Status: a stated limit of [the guarantees](../../docs/guarantees.md)

Area: checks and costs

**How it showed.** `make audit` on a pair, seed 8919056, drew `restore_all` and later `roll_far_back`. One node started on a copy of its folder from before the restore.
The two ignored each other, and nothing committed again. That breaks P42 and P45, and P25 in a pair. Nothing is lost, and both nodes log that a folder which was not restored must be emptied.
A larger cluster goes on without that node. 0.2.0 does the same.

**Cause.** `stratus restore` gives the cluster a new id, and the copy has the former one.

**Why no fix is possible.** The node holds and hears the same in two histories:

1. The restore replaced the cluster, and this folder is a leftover.
2. The backup was restored as a second cluster, as for a drill. The first cluster still needs this folder, and the node was given an address of the second by mistake.

To catch up, the node must give up what the folder holds. In the second history that deletes a copy of another cluster's data, against P54, and one mistaken script deletes every copy.
This is the limit of [974](974-the-documents-and-the-journal-checked.md) for another cluster's folder.

**Test.** `copy_from_before_a_restore_does_not_catch_up.py` is expected to fail. The audit is unchanged, so it fails on any seed that draws this sequence.
