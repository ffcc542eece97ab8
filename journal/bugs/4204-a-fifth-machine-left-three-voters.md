# 4204. A fifth machine left the cluster with three voters

Status: current

Area: voters and members

**Who found it.** A review of what a new machine changes (K5). The consensus simulation then showed it.

**How it showed.** Two of four machines were off, and had given up their votes. A fifth joined, and made three voters for as long as the two stayed off. Two destroyed disks then lost the log (P44, P50).

**Cause.** The floor of four voters only stopped demotions. Nothing raised their number to it.

**Fix.** When three running voters are one short of the floor, a silent learner gets the fourth vote, in the step that promotes the third.
That is the joint change of [1910](../1910-a-draining-voter-passes-its-vote.md), which the model checker covers.

**Tests.** `demotion.rs::a_fifth_machine_gives_a_silent_learner_its_vote_back_so_that_two_disks_can_be_lost`, and one of `membership_plan.rs`.

**Cost.** One more failure among the three then stops commits, as in any cluster of five machines with two off.
