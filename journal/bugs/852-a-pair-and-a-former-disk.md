# 852. A restarted pair waits if one disk is from a former voter

Status: current

Area: checks and costs

[874](874-the-waits-that-remain.md) has since shown that this wait is needed.

**How it showed.** One node of a pair was emptied and refilled, and so became a new voter. Then both were killed, and that node was put back to a copy
from before. Both answered 503 until `stratus declare-lost`. Nothing was lost ([850](850-checking-the-promises-from-outside.md)). The README named only an empty disk.

**Cause.** The copy holds nothing of the present voter, so it counts as an empty disk. A survivor that has restarted cannot tell its own disk from a copy
made before the cluster grew, and may not go on alone ([610](610-limits-that-cannot-be-removed.md)).

**Still open.** The argument of 610 is for an empty partner beside an old survivor, which five voters must survive. Here the dangerous history has two old disks,
which they need not. So this wait has not been shown to be unavoidable. No fix was tried, since it would be a new rule of quorums with no time to check it.

**Test.** The known issue `restarted_pair_waits_for_a_partner_with_a_former_disk.py`.
