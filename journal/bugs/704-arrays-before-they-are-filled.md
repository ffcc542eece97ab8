# 704. A model's arrays were counted only after they were filled

Status: current

Area: memory

**How it showed.** 24 simulations of eight users each made an array of 27 MiB in every step. Nodes of 256 MiB reached 284 MiB.

**Cause.** The arena was measured at safepoints. A step fills it in milliseconds, and several steps had started since the last one.

**Fix.** A kernel's arena begins at 1 MiB, and a step reserves it before it calls the module. A step that fills it is taken again with
twice as much, up to the same 32 MiB (`crates/kernel/src/wasm/sandbox/arena.rs`). Only the largest arena can fail a step, so no result changes.

Reserving 32 MiB for each kernel's first step was rejected, by argument. On a small node, a quick model would then wait behind slow ones.

**Test.** `test_the_arrays_of_a_step_are_reserved_before_they_are_filled`. Its first plane needs no array, so it also checks a step that begins again half way.

**Cost.** Up to five parts of a step are repeated, once for each kernel on each node. A step may reserve twice what it uses.
