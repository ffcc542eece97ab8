# 4404. Analyses changed after a return to a backup

Status: current

Area: the cycling service

**Who found it.** An outside test of the cycling service.

**How it showed.** With a `--forecast` that is not deterministic, the repeated cycles replaced published analyses.

**Cause.** A result was deleted once the cluster or the archive had it, and a backup has neither.

**Fix.** Results are kept, and the oldest give way only to a limit of number or of disk. Keeping all for ever would fill the watched folder's disk, and stop the files from arriving. Beyond the limit the command runs again, and what differs is published again, as P172 says.

**Test.** `test_a_forecast_that_is_not_deterministic_is_repeated_alike`, `test_the_oldest_results_give_way_when_the_disk_is_short`.

**Cost.** Up to a quarter of the free disk under the watched folder.
