# 5736. `prune` leaves the files of a branch that it has given up

Status: open

Area: the archive

**Who found it.** An outside test of the operator's tools.

**How it showed.** After a return to a backup and three prunings, the later history's states and batches were still there. Only space is lost.

**Cause.** A released branch loses only its records. The pruning of the other branch knows only the files of its own manifests.

**Fix.** None yet. Files are named by their contents, so the surviving branch may be writing the very file that the released one names, as when the service repeats its cycles. Deleting by the released branch's manifests could lose that file. A safe rule would list the folder, and delete what lies below the survivor's horizon and is in none of its manifests.

That rule was weighed again, and not built. It needs a listing and all the manifests within pruning's short steps, and must stop at any manifest that is damaged.
It would also leave the test's batch, which lies above the survivor's horizon. Deleting there needs the ledger to hold back the folder's writers, and a slow delete could still arrive after they have gone on.

**Test.** `test_the_files_of_a_pruned_branch_are_deleted` is expected to fail.
