# 6505. Three seeds break the simulator's checks of the voters

Status: current

Area: voters and members

**Who found it.** The simulator, at af4a8c1f.

**How it showed.** In 1799519496227323 and 1799520133320133 a lost voter is never replaced, as at 7f6ada3f. In 1799521399640094 six voters are wanted, which the check calls too few (P50).

**Cause.** All three have twelve machines and no labels, so no four neighbours may all vote. `fill_seats` was greedy, and thirds overlap. In the first two seeds, the machines at places 0 and 5 to 11 ran.
A seat for 8 shut out two of its neighbours, so a dead machine took the seventh. In the third, the leader was at 8, and the seventh seat stayed empty.

**Fix.** `seats_by_name.rs` finds the set with the most machines that stay, and then the most seats. Each seat has only two candidates, so that takes at most 128 sets.
The greedy choice stands if it is as good. Otherwise the best-ranked machines are kept as far as a best set has them.

**Attempt.** Running the search for partial labels without labels too passed the three seeds. But it took its number of staying machines from a greedy order, which can itself be one short.

**The simulator's two checks contradicted each other** in a layout that no seed has drawn. If 2 to 4 and 8 to 10 run, and 1 and 5 are down, seven fit only if one that runs gives up its seat.
One check asked for seven, and the other for all six that run. `thirds_seat_all` now asks for seven only if that costs no staying machine a seat.

**Tests.** `crates/ledger/tests/ledger/seats.rs` has each seed's situation, and compares the choice with every set on 9, 12 and 15 machines.
