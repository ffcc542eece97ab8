# 1341. A compiler that had not read its module could not be ended

Status: current

Area: checks and costs

**How it showed.** `test_a_revocation_ends_the_compiling_of_its_tokens_models` failed once on busy cores. The compiler that it had stopped was still there a minute after the revocation.

**Cause.** That module is larger than a pipe holds. The test had stopped the child before it read any, so the node's thread was blocked in its write, where it looks for no cancellation.
We staged that, and saw the thread in `pipe_write`.

**Fix.** The node writes the module in pieces, and waits for each as it waits for the answer (`crates/node/src/compiler.rs`).

**Test.** `test_a_revocation_ends_a_compiler_that_has_not_read_its_module` tries ten times to stop the child at its start, and fails without the fix. The older test is unchanged.

**Cost.** One more copy of the module while it is sent, and two system calls for each 4 KiB. It was not timed.
