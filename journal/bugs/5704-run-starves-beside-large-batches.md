# 5704. Of two large runs, one never gets its turn while large batches arrive

Status: current

Area: memory

**Who found it.** An outside test of the core.

**Harm:** crash or hang (a run makes no commit for as long as the other runs). Plain use, no fault.
**Promise:** P59; operations.md: "Runs of one priority take turns of 20 s".

**How it showed.** Three nodes of 256 MiB; runs a and b of 128 MB each, with quick iterations (so not K29). A third simulation gets a batch of 16 MB every 9 s.
In 150 s, a made 719 commits and b none. With small batches (`--control`) they alternate.

**Cause.** crates/protocol/src/coordinator/admission.rs, `end_turns`: `place.turn_began = began.filter(|_| claim.target > 0)`. Each request's turn displaces a (target 0) for 3 s, which erases the start of its turn but leaves it first in the queue.
So its 20 s never pass. Windows, compilations and the archive ask for turns in the same way, and a replay for a reader waits in the same queue.

**Fix.** A run keeps the part of its turn that it has used when requests interrupt it. To keep only the turn's start would let an interruption use up the other run's turn each time.

**Test.** `runs_take_turns_although_requests_interrupt_each_turn`.
