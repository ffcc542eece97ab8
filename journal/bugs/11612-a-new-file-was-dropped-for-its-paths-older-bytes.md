# 11612. A new file was dropped for its path's older bytes

Status: current

Area: the client

**How it showed.** An outside test of the rule for repeats wrote 1, 2 and 1 to one path, and called each file new. The third was dropped. The bug was never released.

**Cause.** Any bytes that a path had once had made a repeat, whatever the caller said.

**Fix.** Such a file is refused if the caller calls it new and the path has had other bytes since. One path and one content have one key, so it counts only under another name.

**Test.** `test_a_new_file_is_not_dropped_for_one_that_its_path_once_had`.
