# 693. The paused steps of a sweep filled the nodes

Status: current

Area: memory

**How it showed.** One user ran 200 forks with slow steps of 4 MB. Nodes of 256 MiB passed twice that, again after each restart.

**Cause.** A small step was never postponed, because the headroom covers a few. But each simulation may always start one step, and keeps it while paused.

**Fix.** The exemption now has the limit that its reason implies: one step for each core and user, and an eighth of the pool in all.
Any other step must fit, like a large one, and gives up its memory if runs that were admitted later need it. One may always go on.

Limiting a user's paused jobs was rejected, by argument. A user's quick simulation would then wait for hours behind the same user's slow ones.

**Test.** `the_paused_small_steps_of_one_user_stay_within_the_pool_and_delay_no_other_user`, in `crates/node/src/scheduler/memory.rs`.

**Cost.** A step that gives up its memory loses its work so far. A postponed step is tried again after half a second.
