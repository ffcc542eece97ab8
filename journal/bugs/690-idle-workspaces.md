# 690. Idle workspaces took a node to three times a step

Status: current

Area: memory

**How it showed.** `test_a_step_waits_for_the_memory_of_another_users_step` failed now and then, with 358 MiB on nodes of 256 MiB.
Beside a build on the same four cores it failed 1 of 10 times. Seven of the passes peaked near 242 MiB. A step takes 120 MiB, so
a node usually held two workspaces, and sometimes three.

**Cause.** A step that ends leaves its workspace with its kernel, for the next step. The step's reservation ended at once, and the pool
learned of the idle workspace only at the next eviction, up to a second later. The only large step on a node may always start,
so it started beside the idle workspaces of the other two simulations.

**Fix.** All idle workspaces of a node share a sixteenth of its pool, and one that does not fit is freed when its step ends
(`crates/kernel/src/wasm/idle.rs`). Eviction no longer waits for a timer: whoever takes the pool past its capacity wakes it, and a large
step waits for it before it allocates. The fast path now reserves its ring and its copy of the state before it makes them.

**Test.** `test_a_large_workspace_is_freed_when_its_step_ends` fails without the fix. The first test is unchanged, and now peaks near 130 MiB.

**Cost.** A model whose workspace is over a sixteenth of the pool makes a new one for each step, and pays its page faults.
