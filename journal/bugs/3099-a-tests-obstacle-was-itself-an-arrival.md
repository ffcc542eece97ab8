# 3099. A test's obstacle was itself an arrival

Status: current

Area: checks and costs

**Who found it.** A full run of the tests.

**How it showed.** `test_a_file_that_counted_but_did_not_move_is_moved_even_if_no_cycle_is_left` once found `taken` to be a folder.

**Cause.** By reading: the test blocked the move with a regular file named `taken`, in the watched folder. If the kill came late, the service had rejected that file, and made the folder.

**Fix.** The obstacle is a named pipe, which the service ignores.

**Test.** That test.
