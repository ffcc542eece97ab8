# 11406. A file of many periods ago joined the next analysis

Status: current

Area: the cycling service

**How it showed.** An outside test of input files found it. With `--every 2s`, a scan of 20 hours ago counted as if it were fresh.

**Cause.** The default `--max-age` was a day, whatever the period.

**Fix.** By default a file may arrive five periods late, within limits of ten minutes and a day. One short limit for all would reject good files that had waited for room, so a file that arrived in time, by its `ctime`, still has a day.

**Test.** `test_a_file_that_arrives_many_periods_late_is_rejected`, `test_a_file_that_arrived_in_time_may_wait_for_a_day`.
