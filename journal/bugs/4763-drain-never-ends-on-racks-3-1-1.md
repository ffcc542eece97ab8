# 4763. On racks of 3, 1 and 1 with one small rack down, a voter's drain neither ends nor stops

Status: current

Area: voters and members

**Who found it.** An outside check of a fix.

**Harm:** crash or hang. One ordinary fault. **A variant that 4203 misses**, and not a regression: 6e6e6bac had not ended it after 25 s either. It may share its root with K25.
**Promise:** P51 (a drain ends whenever two other machines stay, or else exits with 3).

**How it showed.** Racks a, a, a, b, c, and b is killed. A voter of rack a gets SIGTERM. After 115 s it still drains and votes, with `lacking_copies` 0, although three other machines run in two racks and rack a's third machine has no vote (2 of 2).
Batches and runs go on. With b up, it leaves within 5 s.

**Cause** (from reading, not traced). `lacks_successors` (crates/ledger/src/members/departure.rs:25) is false, so the 90 s limit never starts. The vote is not passed on: the voters are a, a, b (silent), c, and
`next_step` (crates/consensus/src/membership_plan.rs) seems to find no step that is not lopsided. `Stall::check` (protocol/src/member/leave.rs) has no limit for a wait for the voters.

**Fix.** To keep four voters, the plan preferred the draining voter, which answers, to the silent one. Beside its successor that gave rack a three votes, so no step was allowed.
It now fills the floor first with voters whose racks have a vote to spare.

**Tests.** `test_racks.py::test_a_voters_drain_ends_on_racks_of_3_1_and_1_with_a_small_one_down`, and `a_silent_voter_keeps_the_fourth_vote_if_the_one_that_leaves_would_be_its_racks_third`.
