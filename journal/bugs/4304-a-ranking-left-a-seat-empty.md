# 4304. With partial labels, the leader's ranking left a seat empty

Status: replaced. Labels now count for all machines or for none ([7800](../7800-labels-count-for-all-or-none.md))

Area: voters and members

**Who found it.** The simulator, once labels changed among other faults.

**How it showed.** The leader asked for six voters where the racks allowed seven (P50).

**Cause.** Seats are filled greedily, and with partial labels their number depends on the order. The leader ranks by health, and `voters_for` by id.

**Fix.** The leader tries that order too. Neither is sure to find the most seats: see [5201](5201-a-join-took-two-seats-away.md).

**Test.** `with_partial_labels_no_ranking_fills_fewer_seats_than_the_ledger_counts`.
