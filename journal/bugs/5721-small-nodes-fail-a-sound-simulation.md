# 5721. Small nodes that join mark a sound, running simulation as failed

Status: current

Area: memory

**Who found it.** An outside test of the core.

**Harm:** crash or hang (the simulation stops until an administrator clears its failure). No fault. It needs a model that takes 128 to 256 MiB to compile, and nodes whose pools are below that.
**Promise:** P33, P25; operations.md: "A step that is larger than every member's whole pool fails its own simulation... No other lack of memory fails anything."

**How it showed.** Two nodes of 1 GiB accept a model and run it. Seven nodes of 160 MiB join. At commit 8 it fails with "the model needs more than 128 MiB or 60 s to compile": twice of twice.
With large new nodes (`--control`) it reaches 300. Beside three large nodes, three small ones only became `late`. The module is a hand-built valid one, sent over HTTP; I found no Python model of that cost that compiles in the time I had.

**Cause.** crates/node/src/compiler.rs:59 and `compile`: the limit is cut to the node's pool, and its failure has no `needed_bytes`. So coordinator/receipts.rs `failure` does not see that a larger member could do it, once a block's two holders are both small.

**Fix.** Such a failure now says that more memory was needed, so the leader pauses the run and tries again, as for [a large step](3725-lost-large-nodes-fail-a-sound-simulation.md). The planner still does not know that size, so a block that stays on two small nodes stays paused.

**Test.** `test_a_model_that_only_absent_nodes_could_compile_pauses_its_run`.

**What that left.** In the case that showed it, the run no longer fails, but had not ended after 150 s. On two large nodes and four small ones it also stands still, before this change as after it: three small ones are marked late, and the fourth waits for data with no word of memory. By the code, its compiler is crowded out by the node's states. That only postpones the step, and `worker/step.rs` reports a step that is crowded out, but not a compiler, so the leader never hears of it. A report would only turn the wait into a pause, so it was not built: a fix needs plans that leave out the nodes that cannot compile a model. Marking the small nodes late would let one user's model take them from the forecast too.

**Second fix.** The node that checks a new model records the compiler's peak memory with the module. Plans leave out the nodes that could not reserve that much for a large step, unless the others could not commit by themselves.
A model that an earlier release stored has no such figure, and is planned as before. The test is `test_a_model_runs_on_the_nodes_that_can_compile_it`.
