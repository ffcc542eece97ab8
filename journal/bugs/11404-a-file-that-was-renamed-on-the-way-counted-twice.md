# 11404. A file that was renamed on the way counted twice

Status: current

Area: the cycling service

**How it showed.** An outside test of the cycling service found it. A file was renamed in the watched folder while the cluster stalled its upload, and counted under both names.

**Cause.** The service looked for the same inode, size, time and hash only if the file was a link.

**Fix.** It looks for every file, and asks the cluster about the other name. If that upload got no answer, the file waits until the iteration that it was booked for is committed, since it cannot count after that.

**Test.** `test_a_file_that_is_renamed_while_it_is_sent_counts_once`.
