# 738. Two more ways for a module past its limits

Status: current

Area: security and limits

| how it showed | cause | fix | test |
|---|---|---|---|
| a module of 400 kB took over 50 MB of each node, of which the pool counted 2 | wasmtime keeps about 150 bytes for each byte of distinct signatures | signatures and exports may each take 8 KiB | `a_module_cannot_have_long_lists_that_grow_when_it_is_loaded` |
| by reading: a module could spend 255 times 5 s on one observation | it reports its own progress, and each higher number restarted the clock | a number beyond the call's items restarts nothing | `a_module_gains_no_time_by_reporting_items_that_its_call_lacks` |

A run of `memory.fill` or `memory.copy` with no loop was tried too. Wasmtime looks for an interruption before each, which
`every_operation_on_much_memory_is_a_safepoint` now checks.

**Cost.** A hand-written module with longer lists is refused, also if 0.2.0 accepted it.
