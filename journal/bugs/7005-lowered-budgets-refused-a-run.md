# 7005. Budgets that were lowered for a moment refused a run for good

Status: current

Area: copies and disks

**Who found it.** A full run of the tests at 84dc096d, in the audit's `fill_all_disks`, which restarts every node with a tiny `--disk`. The fix of 6504 brought it.

**Cause.** That fix also dropped the exception for disks that are too small for a simulation's own states. Budgets can be lowered too, and then no request is to blame.

**Fix.** The exception holds for budgets, as it did for capacities.

**Test.** `a_run_that_is_asked_for_while_all_budgets_are_tiny_goes_on_when_they_are_back`.
