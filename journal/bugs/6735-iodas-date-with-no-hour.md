# 6735. IODA's `date_time` with no hour silently gives another day

Status: fixed

Area: files and the filter

**Who found it.** An outside check of a fix.
Harm: wrong answer. Promise: P69. Regression since 1fa55793: yes.
**How it showed.** With `date_time = 20180415`, a `time` of -1.5 is read as 2018-04-01 03:30. Files with `"201804150000"` or `2018041500.0`, or with the units `hours from analysis time`, are refused whole. Before 6301, all four were read, with the bare number. The files are made by hand, and the usual form has ten digits.
**Cause.** python/stratus/observations/ioda.py `_dated` parses any digits as `%Y%m%d%H`, which takes a day and an hour of one digit each.
**Fix.** The number of digits gives the form: 8, 10, 12 or 14. Any other is refused.
**Test.** `test_iodas_date_is_read_by_its_number_of_digits`, in `tests/client/test_observation_files.py`.
