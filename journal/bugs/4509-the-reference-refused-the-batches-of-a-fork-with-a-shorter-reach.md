# 4509. The reference refused the batches of a fork with a shorter reach

Status: current

Area: the client

**Who found it.** An outside test of the client.

**How it showed.** `fork.batches()` did not reproduce a fork, if a batch's own reach was longer than the new model's.

**Cause.** The reference checked an acknowledged reach as it checks a new one.

**Fix.** An acknowledged reach is cut to the model's, as on a node.

**Test.** `test_the_batches_of_a_fork_with_a_shorter_reach_reproduce_it`.
