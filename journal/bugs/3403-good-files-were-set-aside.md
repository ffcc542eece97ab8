# 3403. Good files were set aside for a spoilt state

Area: the cycling service

**Found by** outside tests of the cycling service.

**How it showed.** One row of -9999, or one wild forecast, had all later files set aside. So had a crash of nodes.

**Cause.** The batch that a failure named, or else the last one, was taken for its cause.

**Fix.** Forks try the iteration without the forecast, and the file on earlier states. See [3410](../3410-the-service-keeps-a-record.md).

**Tests.** `test_a_good_file_is_not_blamed_for_a_spoilt_state`, `test_a_wild_forecast_is_set_aside_and_the_files_count`, `test_no_file_is_blamed_for_a_failure_that_does_not_repeat`.

**Cost.** A spoilt state stops the service until an operator acts.
