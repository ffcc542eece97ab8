# 3323. A restore ended before it had its history

Status: current

Area: the archive

- **Found by.** An outside test of the archive.
- **How it showed.** If the store failed just after a restore, or a page had lost both copies, every batch was refused with a false reason. A fork of an expired commit held up `prune` and `unset` for as long as its copy lived.
- **Cause.** Old batch ids were copied after the restore, and never for a copy.
- **Fix.** They are copied first. A damaged page makes the restore drop the index, and read the manifests.
- **Test.** `test_a_restore_has_copied_its_index_or_else_uses_the_manifests` and `test_an_earlier_commit_and_its_forks_have_nothing_of_the_later_history`.
- **Cost.** A restore, and a fork of an expired commit, now wait for that copy, which grows with the simulation's age. After 320 cycles of a tiny grid it does not show: 0.70 s against 1.11 s before, in one run each of `python -m bench.service restore` on a busy machine.
