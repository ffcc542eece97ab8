# 11407. After a failed forecast, member files had the wrong time

Status: current

Area: the cycling service

**How it showed.** An outside test of the cycling service found it. After one failure of `--forecast`, all later member files had `Times` one period before `STRATUS_START`.

**Cause.** The analysis was written into the last good result, whose time was left as it was. No result's time was looked at.

**Fix.** The files get the analysis's date, in the variables of WRF, MPAS and ICON. A result for another time is a failed forecast. One that has left the time alone passes, since the manual never asked a model to keep it.

**Test.** `service/test_member_times.py`.
