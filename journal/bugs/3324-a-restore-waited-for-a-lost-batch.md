# 3324. A restore waited for a lost batch

Status: current

Area: the archive

- **Found by.** An outside test of the archive.
- **How it showed.** A rescue lost a batch that a restore had loaded. The command then waited for ever, with no error.
- **Cause.** Only pieces of the state were loaded again.
- **Fix.** An attempt fails if a batch, its model or its anchor has no holder, and the client begins another.
- **Test.** `test_a_restore_begins_again_if_a_rescue_has_lost_one_of_its_batches`.
