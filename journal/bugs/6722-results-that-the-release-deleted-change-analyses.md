# 6722. After an upgrade, a return to a backup replaces published analyses, where the service should exit and change nothing

Status: current

Area: the cycling service

**Who found it.** An outside test of the operator's tools.
Harm: wrong answer (the old analyses stay in `superseded/`). Promise: P172; cycling-service.md, "If the service itself has deleted a result". Regression since 1fa55793: no.

**How it showed.** The service of 1fa55793 runs a `--forecast` that does not repeat its bits, and deletes each result. After the upgrade the cluster returns to a backup from before it.
The service runs the command again, gets other values, and replaces all six later analyses. Control: a command that repeats its values.

**Cause.** `_TO_FORMAT_1` and `_TO_FORMAT_3` (python/stratus/service/journal.py) record the old results with no `hash` and `is_evicted = 0`, so `Forecasts.send_again` takes them for results that an operator has removed. The published digest could decide instead.

**Fix.** An upgrade of the journal creates `keep-analyses`. While that exists, the session compares each repeated cycle of the earlier release with its published digest, and exits before it publishes another.
A result of `--forecast` that cannot be made at all is refused before its cycle runs, so the journal still lists it. Journals of 7741e765 are guarded too, since radar volumes are now read otherwise.

**Test.** `test_an_analysis_of_an_earlier_release_is_not_replaced_unasked`, `test_an_upgrade_guards_no_later_analysis`.

**Cost.** To take back an input from before an upgrade, the operator must remove that file. The cluster has by then run the one cycle that differs.
