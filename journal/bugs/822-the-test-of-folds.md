# 822. The test of folds did not always split a block

Status: current

Area: checks and costs

**Problem.** `test_a_fold_equals_the_reference_through_splits_and_kills[ordered]` failed in CI, and in 4 of about 600 other runs. Each time the bits
were right, and the layout of blocks had never changed.

**The cause** was in the test. The planner prices a crowd of 20,000 observations like 22 empty blocks, and the first plan has 29 to 42. So the gain
of a split was small, and nodes that were measured as slow could cancel it. A sound cluster may keep its plan then.

**The fix.** The four cycles and three kills are unchanged. A fifth cycle puts 200,000 observations into the largest block, which gives it about two thirds
of all the work, and kills a fourth node. The test requires that this block's cells end in several blocks, and compares every bit after
the fourth cycle, as before, and after the fifth.

It passed 102 times of 102, half with each model, on the engine of 9c3e70b. Three ran at once on four cores, beside builds and other tests.

**The cost** is a longer test: 14 to 45 s under that load.
