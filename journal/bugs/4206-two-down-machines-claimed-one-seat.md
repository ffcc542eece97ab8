# 4206. Two machines that were down claimed one seat, and no drain ended

Status: current

Area: voters and members

**Who found it.** A test of exchanged addresses, once joins waited for the voters. A drain in the same state then hung on real nodes.

**How it showed.** A node had taken another machine's label and address, and both were down. A voter's drain never ended (P51).

**Cause.** Each of the two was given the seat of the one voter at that address, so the voters never became those that were asked for. Only a running owner of that vote took it from the other.

**Fix.** An owner that is down does so too. The simulator's check of the number of seats counted that vote twice in the same way. A join waits only for the running nodes that were asked to vote.

**Test.** `test_voters.py::test_a_drain_ends_beside_two_down_voters_that_were_last_in_one_place`.
