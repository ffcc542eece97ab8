# 11408. The service had no step for `go-on`

Status: current

Area: the cycling service

**How it showed.** Outside tests of the cycling service and of faulty machines found it. The service refused the new name, and advised removing its journal. That lost the interrupted cycle and the last member files. And the fork had the forecasts that were made from wrong analyses, so their errors came back, in no doubt.

**Cause.** The journal was tied to one identity. `go_on` took all later assignments, and only the journal knows what each was made from.

**Fix.** The journal follows a fork of its history, as it does a restore to that commit. `go_on` leaves out the service's forecasts from commits in doubt, and stops before them. If a fork by hand has such a forecast, the service overrides it, or refuses to publish if the fork has been run with it.

**Test.** `service/test_forks.py`.
