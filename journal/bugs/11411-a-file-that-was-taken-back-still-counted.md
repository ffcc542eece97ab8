# 11411. A file that was taken back still counted

Status: current

Area: the cycling service

**How it showed.** An outside test of the cycling service found it. A file was booked for the next cycle, and another sender's batch then joined the running one. After the manual's steps to take the file back, it counted in every later analysis.

**Cause.** `restore --at` cuts the batches by sequence, so it kept the file's. The service looked at `taken/` only for batches that the simulation lacked.

**Fix.** After such a restore the service looks for the file of each batch that has yet to begin, and sets the batch aside if the file is gone or changed. `set_aside` takes just those batches without a failure. The restore does not drop them itself, since their ids stay in use, and a sender could then not send a good one again.

**Test.** `test_a_file_that_came_before_another_senders_batch_is_taken_back`.
