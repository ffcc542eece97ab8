# 5737. A bad result of `--forecast` could not be taken back

Status: current

Area: the cycling service

**Who found it.** An outside test of the operator's tools.

**How it showed.** A forecast blew up, and the service exited and asked for the restore of an earlier commit. After that restore it assigned the kept result again.

**Cause.** Since 4404, results are used again after any restore.

**Fix.** When the service exits for a spoilt state, it marks its results as suspect. A later restore with `--at` has those after its commit made again. Doing so after every `--at` would change analyses that nobody has doubted. The guide also says how to take back one result.

**Test.** `test_a_result_that_may_have_spoilt_the_state_is_made_again_after_a_restore`.

**Cost.** If a file was at fault, the forecasts between the chosen commit and that file run again too.
