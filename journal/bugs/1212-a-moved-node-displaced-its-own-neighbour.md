# 1212. A moved node displaced its own neighbour

Status: current

Area: voters and members

**How it showed.** An attack on [1205](1205-a-quick-exchange-of-labels-left-three-voters.md), on seven real nodes of five machines. X and Y have two nodes each, and exchange labels. X's nodes return, the second just as Y's fall silent.
Machine X vanished, and five voters became three, in two runs of two. This broke P50.

**Cause.** Of equally healthy members, the one with the highest id took the free label. That was X's first node, which was running, and so gave the label up again.

**Fix** (`unmissed_partner`). A silent member comes first, and then the one that joined earliest. Being slow or full says nothing about having stopped, so it no longer counts.

**Test.** `a_machine_of_two_nodes_stays_enrolled_when_both_take_the_label_of_another_not_yet_missed` fails without the fix.

**Cost.** None. If only some of Y's nodes stop, and none is silent yet, a running one may be chosen. The ledger then holds what it would if X's node had moved to Y and one of Y's had crashed later, which leaves four machines.
