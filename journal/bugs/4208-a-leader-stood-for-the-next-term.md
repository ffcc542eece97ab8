# 4208. A leader met a later candidacy of its own, which it had forgotten

Status: current

Area: voters and members

**Who found it.** Seed 4200002660 of the consensus simulation, one of about 3,300 fresh seeds.

**How it showed.** During the random faults, an assertion of the Raft library failed: a voter led in term 5, and had voted for itself in term 6. The checker had seen no loss or fork by then.

**Cause.** The voter had stood for term 6, and one member had voted for it. Its disk was then rolled back, and it won term 5 without that member. When the member reported its vote, the library adopted it as the leader's own, and did not step down.

**Fix.** Such a vote reaches the library as a vote for nobody in that term, so the leader steps down.

**Test.** `the_seed_whose_leader_met_its_own_forgotten_candidacy_passes`.
