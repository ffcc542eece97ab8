# 10921. A cancelled rewrite left its record on the disk

Status: current

Area: copies and disks

**How it showed.** One of 1,500 fresh seeds, 1799590820550931, ended with a whole block on a disk that nothing had reserved. No answer was wrong, and nothing was lost.

**Cause.** The first step after a run's last anchor rewrites that anchor as a whole block. A step can be cancelled, but a write cannot. The step was cancelled while a slow disk wrote the record,
so nothing put it in the catalog or released it. It took its space until the node's next start. The bug was never released.

**Fix.** A task of its own writes the record, and then adopts or releases it. The caller only waits for that task.

**Test.** `a_deletion_while_a_step_rewrites_its_anchor_leaves_no_record`.
