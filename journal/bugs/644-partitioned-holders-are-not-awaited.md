# 644. Partitioned holders are awaited no longer than dead ones

Status: current

Area: leaders and links

**How it showed.** In a random run, two machines closed their ports, and they held both copies of a block of the newest commit. Rebuilding
that block failed, and the run then stood still for over 170 s. The other machines had the anchor and every batch.

**Cause.** The leader waits for holders until they are down, or until the wait has cost as much as a replay. A partitioned node reports, so it is
never down. And the replay's cost was far too high: the new leader had timed one iteration, which included the fault.

**Fix.** If no rebuild is under way, a block whose holders are all partitioned is given up after 10 s.

**Test.** `holders_that_cannot_be_called_are_awaited_no_longer_than_dead_ones`, which fails on six seeds of six with
`tests/planted/cut-off-holders-are-awaited.patch`.

**Cost.** A partition that ends after a little more than 10 s may cost a replay from the last anchor, as the loss of those machines would.
