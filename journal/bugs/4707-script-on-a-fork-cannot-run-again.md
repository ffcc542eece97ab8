# 4707. A script with stop rules on a fork raises StopIteration, or gets other commits, when it runs again

Status: current

Area: the client

**Who found it.** An outside test of the core.

**Harm:** wrong answer (with `later_batches=True`); otherwise a crash of the client. Plain use, no fault.
**Promise:** P99, P101, P67; models.md: "A script of several cycles can run again".

**How it showed.** A script forks a simulation, and does three cycles of `observe(id=)` and `run(stop=)` on the fork. It succeeds, and is run again.
- Fork of an earlier commit (the parent has later batches), or `without=[the parent's last batch]`: the first `run(stop=)` raises a bare `StopIteration`.
- Fork with `later_batches=True`: 25, 33, 41 becomes 41, 41, 41, silently.

Neither of the known issue's two conditions holds: the first run ended well, and each rule follows a batch. First seen in a random run of the Python client against an oracle.

**Cause.** python/stratus/client/script_place.py:54: `entry_of` calls `next()` on the listing of one sequence, which is empty if the fork has left that sequence out (callers: lines 59 and 69).
Line 59 also takes an inherited later batch for one that the script has skipped, and falls back to the newest stop.

**Fix.** A fork records the sequence of its first own batch, and the handle looks at the batches that are listed, whatever gaps they have.

**Test.** `test_cycles_on_a_fork_give_their_commits_again`.
