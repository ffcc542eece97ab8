# 1345. A compiler that stopped in the middle of its answer could not be ended

Status: current

Area: checks and costs

**How it showed.** In an attack on 1341, we paused a node until its compiler had filled the pipe with native code, stopped the compiler, and let the node go on.
The compiler was still there ten seconds after its token was revoked. Another user's model was admitted meanwhile. A node does not cause this itself: something else must stop the child.

**Cause.** The node waited for the first byte of the answer with an eye on its job, and read the rest in a blocking call.

**Fix.** It waits for each piece of the answer in the same way, until the child ends (`crates/node/src/compiler.rs`).

**Test.** `test_a_revocation_ends_a_compiler_that_has_begun_its_answer` fails without the fix. The first case passes too.

**Cost.** Two system calls for each 4 KiB of native code, and one more copy of it. It was not timed.

**Attacks on 1341 that found nothing,** on one node of three:

- Modules whose request ends around 4 KiB and 64 KiB, and modules of 1 MiB and just under 8 MiB, are admitted. A larger one gets 400.
- A compiler of a 6 MiB module that gets SIGKILL, SIGTERM or SIGABRT at its start gives 429, eight times each.
- One that is stopped at its start and continued gives 200, eight times.
- After those, the node had no child, and as many threads as before.
