# 3104. An unlabelled third got most of the votes

Status: current

Area: voters and members

**Who found it.** An outside test of membership, on real nodes.

**How it showed.** With four of nine machines off, one third had three votes of five, and its loss took the log (P108).

**Cause.** Names limited no seat, and the consensus layer demoted silent voters without knowing of racks.

**Fix.** No possible rack is given most of the seats. The leader also tells the consensus layer which machines may fail together, and no step gives them most of the votes: silent voters elsewhere keep theirs, or get them back.

**Tests.** `racks.rs::no_third_of_the_names_gets_most_of_the_votes_while_the_others_stop_in_turn`, `membership_plan.rs::no_step_gives_a_rack_most_of_the_votes`, and `demotion.rs::a_learner_gets_no_vote_that_would_give_its_rack_most_of_them`.

**Cost.** Five running voters of six survive one more failure, where five of five survived two.
