# 11004. Input and probes stayed behind when iterations started anew

Status: current

Area: forks and failed models

**Found by** outside records of clients under load, and an outside test of the life of a run.

**How it showed.** After `set_aside`, a newer assignment joined the failed iteration and an older one overwrote it later. A probe that was added to a failed simulation missed up to 48 commits.
After a cancel, a batch for an idle simulation missed as many.

**Cause.** A batch or a probe is given the iteration after `started`. `set_aside` lowered `started` and left them where they were. A cancel left `started` alone if any input waited.

**Fix.** A run that stops always lowers `started` to its newest commit, and all that was not booked moves up with it ([11001](../11001-one-way-to-take-iterations-back.md)).

**Test.** `a_cancel_moves_up_all_that_was_not_booked`, `input_stays_in_order_through_a_failure_and_a_set_aside` and `test_a_rule_after_a_cancel_begins_with_the_batch_that_has_moved_up`.
The simulator requires after every entry that a simulation which has stopped has nothing started.
