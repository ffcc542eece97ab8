# 11101. Small blocks were copied at the pace of large ones

Status: current

Area: copies and disks

**How it showed.** The audit's `start_on_other_folders`, repeated on saturated cores, saw `lacking_copies` above zero for most of 120 s, with no fault under way. Nothing was lost.

**Cause.** Beside a run, repair copies two blocks at a time, and then pauses for four times as long as the copy took. That spares the links. But a small block's copy only waits for a processor and a flush,
so the pause multiplied that wait. Each fork needed 20 s for its third copies.

**Fix.** Small blocks are copied 32 at a time with no pause, as small batches are.
A first version still paced the blocks of new anchors. It failed `repair_that_is_behind_does_not_rest_for_a_slow_disk`, since a round claims its copies only when the paced ones have ended.
That test's blocks no longer reach the pause, so `large_copies_that_are_behind_do_not_rest_for_a_slow_disk` now catches its planted bug.
Repair now catches up between anchors, which showed that it noticed being behind only at the start of a round. It looks after each copy.

**Test.** `the_small_blocks_of_a_tag_are_copied_at_once_beside_a_busy_run`: 3 s, where it took 23 to 27.
