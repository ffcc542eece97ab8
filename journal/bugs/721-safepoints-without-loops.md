# 721. A module with no loop escaped the limits on time and memory

Status: current

Area: security and limits

**How it showed.** A module with 20,000 calls of `flush` in a row spent 20 s on one observation, and went on after it was deleted. With an
`Ordered` field it took nodes of 512 MiB to 2,200 MiB.

**Cause.** Wasmtime looks at its epoch where the module's own loops and functions begin, and all limits were checked in that callback.

| gap | fix | test |
|---|---|---|
| calls of the host: `flush`, `interpolate` and the math functions | each looks for an interruption, and then makes the callback's checks | `every_call_of_the_host_is_a_safepoint` |
| ordered transitions were counted only four times a second | the fold reports each MiB that they grow | `ordered_transitions_are_counted_as_they_grow_within_one_call` |
| a recursive function can do its work as it returns (by reading) | an empty loop is compiled in after each call of the module's own functions | `an_empty_loop_follows_each_call_that_may_recurse` |
| a call began with the item number of the call before, so the 5 s could apply to a whole call | `start_call` clears it | `a_call_does_not_begin_with_the_progress_of_the_call_before` |
| 350,000 imports took 80 MB in each instance, uncounted | a module may have 256 | `a_module_cannot_repeat_an_import_until_memory_runs_out` |

**Cost.** A load and a comparison in each call of the host, and after each call within the module. It was not timed.
