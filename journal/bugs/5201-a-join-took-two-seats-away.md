# 5201. With partial labels, a join took two seats away

Status: replaced. Labels now count for all machines or for none ([7800](../7800-labels-count-for-all-or-none.md))

Area: voters and members

**Who found it.** The simulator, with seeds 1799502885213216, 1799503529835966 and 1799504035796621 at 7bbb2b74.

**How it showed.** Six machines voted, of which three drained and three had no label. A seventh joined, and the leader asked for four voters (P50). Nothing was lost.

**Cause.** Seats are filled greedily, in three orders ([4304](4304-a-ranking-left-a-seat-empty.md)). Each gave the fifth seat to a machine that kept both others out.
One rack could then have three of five votes, so the leader fell back to two for a rack. The ledger's own count used a fourth order, which put draining machines first.

**Fix.** In a cluster of up to twelve machines every set is tried, and a larger one is taken if as many of its machines stay. The ledger counts with those that stay first, as the leader does.
The first fix counted candidates instead of machines. The leader lists some twice, so it could pass the limit where the ledger did not (seeds 1799506143898591, 1799506143898646 and 1799507925312146 at c6423ffa).

**Cost.** Only with partial labels and under seven seats, a review tries up to about 2,500 sets. In larger clusters the greedy orders decided until [6002](6002-partial-labels-left-seats-empty-on-many-machines.md).

**Test.** `a_machine_that_joins_beside_three_drains_takes_no_seats_away`.
