# 5406. A lone run leaves a small node's busy process too little

Status: open

Area: memory

**Who found it.** An outside test of the core.

**How it showed.** Of three nodes of 128 MiB under load, two were marked late. The leader took their blocks, and reached 153 MiB: 53 of states, and 87 with no reservation.
With no fault, two such nodes reach 127 MiB in a run of 4000 by 4000 cells, and 132 and 133 after a hundred small simulations.

**Cause.** A busy process takes up to 96 MiB ([1148](1148-what-a-busy-leader-holds.md)). Runs that share a node leave that much, but `lone_run_bytes` leaves an eighth of `--memory`, or 32 MiB. So nodes of under 768 MiB can be short.

**Fix.** None yet. Leaving 96 MiB would cut the largest run on a node of 128 MiB to a third, and on one of 256 MiB from 224 to 160 MiB. That refuses runs that keep the limit today, those of the memory tests among them, so it was not built. A fix has to make the process smaller, or admit a run by what each process takes at the time.

**Test.** `test_the_largest_run_that_is_admitted_leaves_room_for_a_busy_process` is expected to fail.
