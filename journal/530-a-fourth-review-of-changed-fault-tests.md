# 530. A fourth review of changed fault tests, and two planted bugs that were missed

Status: current

Somebody who wrote none of them read the changes to fault tests, checkers, injectors and planted bugs from 7164966 to b351903, and three
earlier ones. [470](470-a-third-review-of-changed-fault-tests.md) is the previous review. A row that names no run was judged by reading.

## Two planted bugs that were missed

Both scenarios still passed, but neither reached its rule. Each rule now has a scenario that also asserts that the rule was reached.
Each passes 40 seeds without its bug, and fails six seeds of six with it.

| bug | why it was missed | the scenario now |
|---|---|---|
| `unverified-base-is-never-compared` | the node was cut off before iteration 51 had started. So it had no difference, and released its blocks of 50 | its disk hangs until it has heard that 51 started, so it gives no receipts. The anchor must end with a compared digest |
| `relay-delay-not-announced` | the timeout is at least three iterations, and the scenario's were slow, so the timeout covered the cut | a second scenario has 20 quick iterations. The same cut must make a node late in a cluster without relays |

The new relay scenario first cut the links for 450 ms, and failed two seeds of six without the bug. The scenario was wrong: the simulator sends
a held message again up to 100 ms later, and the timeout and the allowance together are 500 ms. It now cuts for 375 ms, as the older scenario does.

That trace showed a small flaw, which costs only time and is not fixed. The leader ignores a silent node's reports until they show that the
node knows of its status. If other nodes' delays raise the timeout meanwhile, the node is marked up with no report taken in, and can be
marked silent again before its next one. It is then quarantined for 5 s.

## Weaker than before

| change | finding | outcome |
|---|---|---|
| 95e7b29: a random model with stages may have a single block | three models in ten could pass with no halo | **restored**. Of 88 such models on four nodes, none had a single block |
| c622c36: `leaders-machine-gets-two-votes` is caught by a unit test, not by a scenario | the old bug was in a list that no longer exists. The new one is in `membership_plan.rs` | accepted. The scenario remains |
| c622c36: two cases of `membership_plan.rs` are gone | one required a learner to wait while a wanted voter reports its machine. That rule was deleted ([460](460-the-membership-records-each-voters-machine.md)). The other has a replacement | accepted. Both simulations check the votes of each machine as before, and the consensus simulation's nodes now share machines |
| c00ec69: the aged ledger may grow by 10.6% at 1,200 batches, not 10% | the growth is the width of integers. The test now requires an equal number of values, and at 40 batches allows 7.5% | accepted: stricter in what it is for |
| 0b2593c: redb has no debug assertions in tests | redb's own checks no longer run in them | accepted. A release has none either, and the input that found it is now a test that the voter starts |
| 20c384d: half of the random models with statistics have a stop rule | such a run can end before its third iteration | accepted. The iteration at which it ends is compared too |
| the dashboard test looks at one statistic, not three | the page now plots one | accepted |
| 3 nodes of 2 threads get 4 overlapping blocks, not 8 | the planner's rule changed ([510](510-cheaper-rows-and-fewer-cuts.md)) | accepted. The count is still exact, and a case and a test were added |

## As strict, or stricter

| change | verdict | why |
|---|---|---|
| the audit requires no blocks on a new node beyond eight, if each would get under 256 KiB | as strict as the promise | `docs/operations.md` states that limit |
| b351903: `crash_all` waits until every node has joined | as strict | it always waited for each node's join, but only after it had crashed the majority that the join needs |
| `test_rescue.py` waits for as many voters as there are nodes, up to five | as strict | it is five wherever it was before |
| `test_cycling_service.py`, which had timed out under load | unchanged | it only gained two tests |
| seven planted bugs were refitted or mended | as strict | each makes the same mistake, and keeps its command. `voter-recruited-by-address` now also takes the machine of the address |
| `stop-rule-repeated-computes-more` | narrower | it no longer removes the answer to a repeated call, which has a planted bug of its own |
| `audit_holders` is public, and the power supply tells when it has failed | unchanged | scenarios now call them |
