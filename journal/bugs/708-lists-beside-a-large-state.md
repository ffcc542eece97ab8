# 708. Ordered lists beside their own run's state can pass a node's memory

Status: current

Area: memory

**How it showed.** A run's states took 94 MiB on a node of 256 MiB, and one step's lists took 181 MiB. Each fits the pool. The node reached 260 to 320 MiB.

**Cause.** The leader cannot know how much a trigger will emit, so its estimate has no lists. The only large step on a node could take the whole pool,
because it has nothing to wait for. If other runs were in its way, it got a turn alone. Nothing was done about its own run.

**Fix.** At every safepoint, a large step must fit beside what the runs have reserved on its node. If it does not, it frees its memory and reports the sum.
The node's figure then decides, so there are no two estimates that must agree (`coordinator/crowding.rs`):

1. The run goes back to its last commit, and takes its turns alone, one iteration at a time.
2. If the step is refused even then, the run is paused with the figures. It is tried again when the nodes change, or after a time that doubles from 5 s to 10 minutes.

So a refusal ends in a commit or a visible pause. A refusal that was caused by memory about to be freed costs one pause. A backup step reports nothing.

The sum may be seven eighths of `--memory`, and must leave 64 MiB and a small step. With seven eighths alone, nodes of 256 MiB still reached 275 MiB.
Beside almost no state a step may still take the whole pool, so one that is larger fails as before.

Lists now grow by chunks of 512 KiB, where they doubled. Otherwise a step would be refused for memory that it never touches.

**Tests.** `test_lists_that_do_not_fit_beside_their_state_pause_the_run_until_there_is_room` and `test_lists_reserve_little_more_than_they_fill` fail without the fix.
`a_large_step_is_crowded_out_when_it_or_the_states_outgrow_the_node` replaces the test that allowed a lone run any step. Five sizes near the limit, with one and four threads, peaked at 234 MiB.

**Cost.** Such a run is now paused where it used to go on. So are some that came close: one had peaked at 239 MiB of 256. A crowded run loses its open iterations,
has a window of one for 50 iterations, and takes the nodes from other runs for each try. The planner does not move other blocks away from the crowded one.
