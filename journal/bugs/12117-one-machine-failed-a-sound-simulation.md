# 12117. One machine failed a sound simulation

Status: current

Area: forks and failed models

**Who found it.** An outside test of faulty machines, on real nodes.

**How it showed.** A flipped exponent made one step overflow. The simulation failed and blamed its model, although the twin had succeeded, and even with `verify="all"`.

**Cause.** The leader believed one report of a failure that every machine should have.

**Fix.** A failure counts once two machines have it, so the second holder takes the step too. If that succeeds, an arbiter decides, as between two results. A shard's failure is not reported: its block is computed again without shards.

**Test.** `test_a_step_that_fails_on_one_machine_gets_that_machine_named`.
