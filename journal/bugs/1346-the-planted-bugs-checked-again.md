# 1346. The planted bugs, checked again

Status: current

Area: checks and costs

`make planted` on d22336c3 missed `drain-waits-for-a-failed-head`.

**Cause.** The patch took out the rule that keeps two copies of a stopped head's commit. Since 1db49782, a second rule hands over the commit of every waiting run while a node drains.
So the patch no longer held up a drain, and its test rightly passed. But the first rule also repairs that commit when a holder is lost, and the patch's tests did not look at that.

**Change.** The patch now takes the head out of both rules, and `a_head_that_fails_while_it_is_recomputed_hands_its_commit_over_to_a_drain` fails with it.
The former patch is now `failed-head-is-not-repaired`. The new test `a_head_that_fails_while_it_is_recomputed_has_its_commit_repaired` catches it. The ledger is unchanged.

**The others.** When this was written, that run had caught 177 and had not ended. We applied 35 more by hand, on d13f1244 and adebb847, and a test failed with each.
Of those, only the five in Python had their tests run without the bug as well. Every patch applies to db9e5354.
