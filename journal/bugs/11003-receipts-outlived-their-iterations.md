# 11003. Receipts outlived their iterations, and got a sound node named faulty

Status: current

Area: checks and costs

**Found by** an outside test that stalled one of two rooms under a run with a large probe.

**How it showed.** The run stuck and was cancelled. After the next batch a sound node was overruled, and the log could say that a node differed from itself.
By the code, the same receipts could also make a commit list a copy that had been released.

**Cause.** `Reassign` closed the open iterations and opened them again, and opening is refused while 8 MiB of readings wait to be sealed. The run kept its id, so the leader kept its receipts,
while the nodes released the records.

**Fix.** `Reassign` places every open iteration again, whatever would stop a new one from opening. A failure replaces each run whose iterations it closes. So an iteration now closes
only by its commit or with its run.

**Test.** `iterations_that_are_placed_again_stay_open_while_readings_wait_to_be_sealed`. `no_order_of_decisions_and_commands_stops_a_node` requires that no run ever has fewer iterations opened than before.
