# 708. Ordered lists beside their own run's state can pass a node's memory

Status: current

**How it shows.** A run's states take 94 MiB on a node of 256 MiB, and one step's lists take 181 MiB. Each fits the pool. The node reached 260 to 320 MiB.
The run goes on. This bug is open.

**Cause.** The leader cannot know how much a trigger will emit, so its estimate has no lists. The only large step on a node may take the whole pool,
because it has nothing to wait for. If other runs are in its way, it gets a turn alone. Nothing is done about its own run.

**What a fix needs.** None was built. Failing the step would break the promise that only a step larger than the pool fails. So the step must report its size, and the
leader must add that to the run's footprint, and narrow its window or pause it. Two things must be settled first:

- If the node refuses a step that the leader's estimate admits, the run stops for ever without being paused.
- Lists reserve up to twice what they touch, so runs that stay within `--memory` today would be paused.

**Test.** `tests/known_issues/scripts/ordered_lists_beside_a_large_state_pass_the_memory.py`, which is expected to fail.
