# 4304. With partial labels, the leader's ranking left a seat empty

Status: current

**Who found it.** The simulator, once labels changed among other faults.

**How it showed.** The leader asked for six voters where the racks allowed seven (P50).

**Cause.** Seats are filled greedily, and with partial labels their number depends on the order. The leader ranks by health, and `voters_for` by id.

**Fix.** The leader tries that order too. Neither is sure to find the most seats.

**Test.** Seed 91 of the simulator. It has no scenario of its own.
