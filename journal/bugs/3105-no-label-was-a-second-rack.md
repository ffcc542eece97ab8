# 3105. A machine with no label counted as a second rack

Status: replaced. Labels now count for all machines or for none ([7800](../7800-labels-count-for-all-or-none.md))

Area: voters and members

**Who found it.** An outside test of membership, on real nodes.

**How it showed.** One machine of nine lacked its label. Three copies stayed in its rack, the status said that any rack could be lost, and that rack's loss took them (P109, P79).

**Cause.** One pair of holders that was apart counted as two racks, but "may share a rack" is not transitive.

**Fix.** Holders are compared with whole sets of machines ([3100](../3100-who-counts-and-what-a-rack-is.md)).

**Tests.** `departures.rs::a_machine_that_lacks_its_label_is_no_second_rack`.

**Cost.** Beside labels, an unlabelled machine may have no vote.
