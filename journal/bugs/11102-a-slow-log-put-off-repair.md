# 11102. A slow log put off repair

Status: current

Area: copies and disks

**How it showed.** In the audit's `start_on_other_folders` on saturated cores, two destroyed nodes were marked silent at once, and down only 89 s later. Until then none of their copies was made again.

**Cause.** The leader reviews the nodes' health between entries. It took all but 50 ms of the time between two reviews for a pause of its own, which does not count against a node.
With entries of half a second, a silence grew at a tenth of the real rate.

**Fix.** Up to 2 s of each gap counts against a node that is already marked silent and has not reported since. Other nodes keep the whole excuse, so no work is taken over sooner.

**Test.** `a_slow_log_does_not_put_off_the_repair_of_a_lost_disk`: 15 s, where it took 50.
