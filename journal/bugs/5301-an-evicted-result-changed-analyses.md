# 5301. Analyses changed because the service had deleted a result of `--forecast`

Status: current

Area: the cycling service

**Who found it.** A review of the fix [4404](4404-results-of-the-forecast-were-not-kept.md).

**How it showed.** The oldest results had given way to a short disk. After a return to a backup, the command gave other values or failed, and all later analyses were replaced, though nobody had taken anything back. Results that were made again never gave way, so they could fill the disk.

**Cause.** The journal did not have a result's hash, nor whether the service or its operator had removed it.

**Fix.** It has both. Only the same values may replace a result that the service has deleted. Otherwise the service exits before it assigns anything, so the operator can still restore the archive, which has those values. Removing `.stratus/keep-analyses` gives the results up, as removing a file from `taken/` gives that up.

No rule can both go on and keep the bits, since a finite disk cannot hold every result. Two others were considered, and not built. Moving old results beside the exports would double the growth of that disk, and a full one loses analyses in plain use. Assigning a published analysis cannot repeat its commit, because the cycle's iterations follow the assignment.

**Test.** `test_a_result_that_gave_way_changes_no_analysis_unasked`, `test_results_that_are_made_again_give_way_too`.

**Cost.** In that one case, cycles wait for the operator. Each forecast takes one more write of the journal, whose format is now 3.
