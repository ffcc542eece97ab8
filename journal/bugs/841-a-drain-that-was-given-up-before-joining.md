# 841. The checker took a drain that was given up for one that had ended

Status: current

Area: checks and costs

**How it showed.** Two of 5,130 fresh simulator seeds failed with "left with its vote".

**Cause.** A voter got an empty disk, and was told to drain while no leader answered. It never joined, and stopped with status 3, as
[607](607-a-drain-ends-without-a-leader.md) says. The checker looked for a member with the new disk, found none, and concluded that the node had drained.
The node had made no such claim, so the checker was wrong.

**Fix.** A node that gives up for lack of a leader, while no member has its disk and its host still has a vote, is restarted like any other stranded node.
Every other exit is checked as before. A reviewer found that the first form also excused a member that had gone, and gave this condition.

**Test.** Seed 91200835 failed on the tree that showed it, and passed there with this change alone. Seeds do not carry over between trees.
