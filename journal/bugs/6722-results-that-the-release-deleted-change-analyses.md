# 6722. After an upgrade, a return to a backup replaces published analyses, where the service should exit and change nothing

Status: open

**Who found it.** An outside test of the operator's tools.
Harm: wrong answer (the old analyses stay in `superseded/`). Promise: P172; cycling-service.md, "If the service itself has deleted a result". Regression since 1fa55793: no.

**How it showed.** The service of 1fa55793 runs a `--forecast` that does not repeat its bits, and deletes each result. After the upgrade the cluster returns to a backup from before it.
The service runs the command again, gets other values, and replaces all six later analyses. Control: a command that repeats its values.

**Cause.** `_TO_FORMAT_1` and `_TO_FORMAT_3` (python/stratus/service/journal.py) record the old results with no `hash` and `is_evicted = 0`, so `Forecasts.send_again` takes them for results that an operator has removed. The published digest could decide instead.
