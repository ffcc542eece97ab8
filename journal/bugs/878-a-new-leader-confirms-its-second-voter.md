# 878. A new leader confirms its second voter before it takes commands

Status: current

Area: voters and members

**How it showed.** `test_a_copy_from_before_a_declaration_forgets_no_commit` hung once. After `stratus declare-lost`, the survivor of a pair had accepted and finished a run with the log on its own disk alone. The test then put an old copy in that disk's place.

**Cause.** The ledger refuses new work unless it lists two ready voters. A new leader inherits that list, and first hears from the consensus layer about 0.1 s into its term.

**Fix.** While the ledger lists two ready voters or more, and the leader has not heard of two in its own term, commands stay in the leader's queue. That ends with the first report, or with the entry that corrects the list.

**Tests.** The scenario `the_survivor_of_a_pair_accepts_no_run_in_the_first_moments_after_a_declaration` fails for every seed without the fix. The test that hung had been changed to wait for the list, and is now as it was before.

**Cost.** After a change of leader, commands wait up to about 0.1 s longer. Runs under way do not wait.

**What it does not change.** The scheduler does not look at the list. So a run that was accepted before the declaration can go on once a second machine stores its blocks, even if that machine does not vote yet.
Changes that add no work, such as a token, are also confirmed from one disk after a declaration ([870](870-a-pair-names-a-successor.md)).
