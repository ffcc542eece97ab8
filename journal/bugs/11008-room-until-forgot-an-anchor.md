# 11008. `room_until` took batches that left no room for the run

Status: current

Area: copies and disks

**Found by** an outside test on tight disks.

**How it showed.** With a retention of 30, or in a fork of commit 30, 44 batches were taken with `room_until=60`. The run to 60 was then refused, and only that run could have made them expire.

**Cause.** The check counted the anchors that a quota charges, which is the retention divided by 50 and rounded down. The run's own check counts those that it really keeps, which can be one more.

**Fix.** Both ask `anchors_added_by`. A quota still charges by the rounded count, since raising it would put users over limits that they are within today.

**Test.** `a_batch_that_asks_for_room_leaves_it_for_the_anchor_of_a_short_retention`.
