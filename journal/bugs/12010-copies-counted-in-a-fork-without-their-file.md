# 12010. In a fork without a file, each of its copies counted

Status: current

Area: the client

**How it showed.** An outside test of the fixes called two copies the same as a file, forked without that file, and ingested the copies. Both counted.

**Cause.** A copy whose file was missing got a name from its own key.

**Fix.** The name now comes from the file that the copies stand for.

**Test.** `test_a_fork_without_a_file_takes_all_its_copies_once`.
