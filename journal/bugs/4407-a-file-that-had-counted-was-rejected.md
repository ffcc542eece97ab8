# 4407. A file that had counted was rejected after a restart

Status: current

Area: the cycling service

**Who found it.** A review of changes to the tests, which had dropped the step that shows it.

**How it showed.** The service was killed between a file's acknowledgment and its move, and started again with another `--name-time`. The file went to `rejected/`, though its rows counted. Renaming it and moving it back would have counted them twice.

**Cause.** The interrupted file was taken anew, under the present options.

**Fix.** A file with the recorded hash whose batch the simulation has is only moved.

**Test.** `test_a_file_that_counted_but_did_not_move_is_moved_even_if_no_cycle_is_left`.
