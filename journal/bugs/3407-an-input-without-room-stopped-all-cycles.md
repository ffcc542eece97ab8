# 3407. An input without room stopped all cycles

Area: the cycling service

**Found by** outside tests of the cycling service.

**How it showed.** Full disks were taken for a lost cluster. Files or forecasts filled the quota, so that the run was refused. An export disk that hung kept a bad file from being set aside.

**Cause.** Each was waited out with the cycles stopped.

**Fix.** A refusal for room has a code, and the file waits alone. Each input must leave room for the run. One publishing thread outlasts the sessions, and cycles wait for it only if an analysis would expire.

**Tests.** `test_files_that_do_not_fit_on_the_disks_wait_while_cycles_go_on`, `test_inputs_leave_room_for_the_run_that_makes_them_expire`, `test_a_hung_publisher_does_not_keep_a_file_from_being_set_aside`.

**Cost.** Inputs are refused sooner, by the anchors that are yet to come.
