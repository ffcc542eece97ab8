# 7001. Two plans can alternate for ever

Status: fixed

Area: leaders and links

**Who found it.** The planner's property test, once its seed was fixed. Seeds 1 and 5 of the first 13 failed, so with a new seed in each run it was a flaky test.
Harm: other. The bits do not depend on the plan.

**Cause.** `Workers::choose` takes the nodes that the previous plan names for that plan's workers. A thin plan names no node that is under half the mean speed, unless it holds a copy.
So the next plan has other workers, another mean speed, and other runners.

1. Seed 1: 11 workers gave a plan that named 8, on too few machines. The next choice kept the number 8, and replaced a fast runner by a slow node of another machine.
   That plan named 7, which is too few to keep, so 11 were chosen again.
2. Seed 5: with 19 workers the shares are not thin, and with the 15 that such a plan names they are. The thin plan names too few to keep, so 19 are chosen again.

**Fix.** For the first: where the named nodes are all present but not spread, the choice has at least as many as the work deserves. The seed stays, and is among the test's saved cases.

For the second: whether shares are thin is now decided for the workers that would be chosen with no previous plan. So it depends on the nodes and the work alone.
A large cluster uses all its nodes either way, so its plans are unchanged. To record a plan's workers would have changed a stored type.

**Test.** `plans_cover_the_grid_keep_copies_apart_and_come_to_rest` with the saved case; `plans_come_to_rest_beside_a_few_very_fast_nodes` for the second.
