# 5501. A file was refused after only its first batch had arrived

Status: current

Area: the client

**Who found it.** An outside test of the clients (4726).

**How it showed.** An interrupted `ingest`, repeated with other `batch_rows`, was a conflict.

**Cause.** The cluster held the same as for a whole file that has grown since.

**Fix.** A divided file's first batch states the file's number of rows, which its acknowledgment keeps. A first batch of an earlier release states none, so it is still a conflict that names the `batch_rows` to give.

**Test.** `test_a_file_goes_on_after_its_first_batch_with_any_batch_rows`.
