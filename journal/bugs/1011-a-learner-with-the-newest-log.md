# 1011. A learner with the newest log prevented every election

Status: current

Area: voters and members

**How it showed.** Seed 82802475 of the consensus simulation, one of 20,000, ended with no leader although every node ran, one disk was old, and no status named an obstacle. Nothing was lost.

1. A, B and C vote. C leads, adds the learner L, and appends the joint membership that puts L in A's place. No other voter gets that entry.
2. B is elected in the next term. Its first entry reaches only L. B then restarts from an old disk.
3. B is unproven, so its vote completes no bare majority. A and B lack C's vote, since C's log is longer. C needs L's vote in the new set, but L's log is newer. L is a learner in its own log, so it cannot stand.

**Cause.** A learner could hold an entry of a term that no voter held. The seed stopped before the fault that [1009](1009-a-recruit-took-the-wrong-seat.md) added.

**Fix.** A leader sends a learner the entries of a term only once it knows of a commit in that term (`is_too_early_for_learner` in `network.rs`).
A majority of the voters then hold that term too, so with one bad disk there is still a voter whose log is newer than C's, and it can stand.
The fix only delays a message, as the network may. No quorum counts a learner, so no commit waits for one, and no rule of voting has changed.
To let L vote for an older log, or stand, would have changed those rules.

**Tests.** `a_term_that_commits_nothing_does_not_turn_a_learner_against_its_promotion` stages the history, and `the_seed_in_which_only_a_learner_had_a_terms_first_entry_passes` keeps the seed. Both fail without the fix.
It was not staged on real nodes.

**Cost.** After an election, a learner's entries wait for the first commit, and up to 0.4 s more for the next attempt. No format or message changes.
