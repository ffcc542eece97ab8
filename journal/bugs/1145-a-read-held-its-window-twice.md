# 1145. A read held its window twice, whatever the runs held

Status: current

Area: checks and costs

**How it showed.** The audit's memory scenario (five nodes of 128 MiB, `--forecast`, seed 3471950) peaked at 131 MiB, also with [1143](1143-a-new-leader-passed-its-memory.md).
Each such peak came with a read of 16 MiB. Staged beside one large run, a window of 31 MiB took a node of 128 MiB to 152, and one of 62 MiB took a node of 256 MiB to 299.

**Cause.** The gateway gathers all parts of a window, and then copies them into the answer. Both copies were reserved, but a use's only reservation is always granted.
An administrator's window may be a quarter of the memory, so the two copies came to twice the headroom.

**Fix.** (`crates/http/src/routes/commits.rs`)

- A stored window of over a sixteenth of the memory is read in pieces of a 64th, one after another. A commit never changes, and if a piece fails, so does the read.
- A window of over an eighth of the memory and over 16 MiB waits until it fits beside the runs, as a large batch does. With the pieces alone, the node of 128 MiB still reached 132.
- A piece of an initial state is no longer copied after it has arrived. That has no test.

**Tests.** `test_a_small_gateway_holds_a_large_window_once` (the node grows by 35 MiB, and by 60 without the fix) and `test_a_window_larger_than_the_headroom_waits_until_a_run_leaves_room`.

**Cost.** The pieces are fetched in turn, which was not timed. Nodes of 4 GiB or more never divide a window. On a node of under 2 GiB, an administrator's window of over an eighth gets 429
after 120 s beside a large run. The Python client asks for 8 MiB at a time, and ordinary users could never ask for that much.

**What remains.** Smaller windows that are read at once: see [1261](1261-several-windows-beside-a-large-run.md).
