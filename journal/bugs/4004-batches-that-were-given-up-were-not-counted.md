# 4004. Batches whose clients had given up were not counted

Status: current

Area: memory

**Who found it.** An outside test under stress.

**How it showed.** Two clients that timed out and sent again took a node of 256 MiB to 460 MiB, while the other nodes were paused.

**Cause.** A batch's two reservations belonged to its request, and its rows to a task that outlives the request.

**Fix.** The rows hold the upload's permit, and the task holds the reservation for the sorted rows.

**Test.** `test_batches_that_were_given_up_count_against_memory`.

**Cost.** A large batch that is sent again to the same node gets 429 until the first attempt has ended.
