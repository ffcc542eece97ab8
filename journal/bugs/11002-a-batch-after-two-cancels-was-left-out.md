# 11002. A batch after two quick cancels was missing from the commits

Status: current

Area: forks and failed models

**Found by** an outside reading of the code behind the promises about batches, and then shown on real processes.

**How it showed.** A small run got a batch, was cancelled, ran as far as that batch and was cancelled again. The next batch was acknowledged and listed, but no commit had it.
If only one holder still had the old blocks, a sound node was named faulty.

**Cause.** The second cancel abandoned blocks, but restarted only runs that had an iteration open, and none had. Nodes drop abandoned blocks when they see a new run, or else at
their next sweep. A step takes any block that is there, so blocks that were computed without the batch were committed.

**Fix.** One function abandons blocks, and it always replaces the head ([11001](../11001-one-way-to-take-iterations-back.md)).

**Test.** `a_cancel_replaces_a_head_that_has_nothing_open` and `batches_before_and_after_quick_cancels_join_the_next_commit`.
