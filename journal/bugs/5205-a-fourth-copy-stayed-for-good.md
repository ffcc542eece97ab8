# 5205. With partial labels, a fourth copy stayed for good

Status: replaced. Labels now count for all machines or for none ([7800](../7800-labels-count-for-all-or-none.md))

Area: copies and disks

**Who found it.** The simulator, with seed 1799503529835996 at 7bbb2b74.

**How it showed.** Two minutes after the last fault, a block still had four copies, and disk was reserved for three (P124). Nothing was lost.

**Cause.** A machine with no label may be in several racks. When three holders might share one, repair added a fourth outside it. But each three of those four could share some other rack, so none could give up its copy.

**Fix.** Such a value gets one more copy, on a node that spans two racks together with two of its holders. The other two then give up theirs first. A better choice of the fourth would not do, since labels and members change later too.

**Cost.** With partial labels, each node looks through the durable values once in each round of repair. If no node with room suits, the four copies stay.

**Test.** `values_go_back_to_three_copies_after_some_machines_have_lost_their_labels`.
