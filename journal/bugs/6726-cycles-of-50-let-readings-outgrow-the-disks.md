# 6726. Run in cycles of 50, a simulation's readings still outgrow the disks, and every node then fails every few seconds

Status: open

**Who found it.** An outside check of a fix.
Harm: other. Promise: P58. Regression since 1fa55793: unknown.
**How it showed.** Three disks of 2276 KiB, a probe of 3,500 points, `run(50)` and then `run(100)`. The run went on to commit 99, whose readings do not fit. All three nodes then had a failed write about every three seconds, and were `late` most of the time. The status said only now and then that the disks are full. One `run(100)` pauses at 49, and the nodes stay up. The readings stayed readable.
**Cause.** A gap in the fix of 6200. `check_space_to_reach` in `ledger/src/data/run_space.rs` is asked only at the commit before a checkpoint, and counts readings only up to `sim.until`. A run that ends on an anchor passes it with room for one reading, and the next run makes 49 commits with no check.
