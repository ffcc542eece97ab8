# 4305. A verdict gave another run's commit a holder that had no copy

Status: current

Area: copies and disks

**Who found it.** The simulator, with seed 136 at b85ee339.

**How it showed.** A node was listed for a block that it had never stored, so the block had fewer copies than the ledger said.

**Cause.** One entry overruled a node, and then committed an iteration of another run. The verdict took the node out of that iteration's placement, so the commit listed the next in rank.

**Fix.** A verdict follows all commits of its entry, as a change of health does.

**Test.** `a_commit_that_shares_its_entry_with_another_runs_verdict_lists_its_true_holders`, which failed in 20 of 20 seeds without the fix.
