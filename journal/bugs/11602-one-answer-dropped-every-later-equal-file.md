# 11602. One answer dropped every later equal file

Status: current

Area: the client

**How it showed.** An outside test of the client found it. After a folder was renamed, a job needed `if_equal="same"` for good, and three equal days counted as one.

**Cause.** One word answered for all the files of a call, and the new path was not recorded.

**Fix.** An answer names its file, and is recorded. See [11600](../11600-a-repeat-has-the-same-path-and-bytes.md).

**Test.** `test_an_answer_for_a_moved_file_drops_no_equal_one`.
