# 3103. Batches were confirmed in one rack while the others were down or drained

Status: current

Area: voters and members

**Who found it.** An outside test of membership, on real nodes.

**How it showed.** On racks of 3, 1 and 1, one small rack was killed in mid-drain and the other was off. The large rack confirmed batches alone, and its loss took them (P79).

**Cause.** The second rack was waived when no node outside stayed. The quorum came from [3102](3102-a-drain-left-three-voters.md).

**Fix.** Nothing waives it for a batch or an anchor. If all the other racks drain, one of their nodes holds the copies and leaves last.

**Tests.** `departures.rs::every_batch_is_in_two_racks_while_all_racks_but_one_drain`. The simulator's check of racks no longer excuses any batch.
