# 720. A slow aggregate on the fast path could not be stopped

Status: current

Area: security and limits

**How it showed.** A model with a thousand calls of `fmod` on a 2-D grid was cancelled and run twelve times. Ten seconds after it was
deleted, nodes of one thread still computed on 12 or 13.

**Cause.** The aggregate had one safepoint for each plane, and a plane of a 2-D grid is the whole block. The pacer also read the clock
only at every 64th call, so a step with fewer calls never let the scheduler decide again.

**Fix.** `Aggregator::run` reaches a safepoint every 8 columns. The pacer has no clock now: it compares a counter that `interrupt` raises,
and the fast path keeps the watchdog ticking, as the sandbox does.

**Test.** `the_aggregate_of_one_large_plane_reaches_many_safepoints`.

**Cost.** One safepoint for 256 cells. It was not timed.
