# 11703. One host name in two racks put all copies in one

Status: current

Area: voters and members

**How it showed.** In an outside test of two rooms, each had a host named `gpu`, with its true `--rack`. The status said that any one rack could be lost. One room was destroyed, and blocks of the only commit were gone.

**Cause.** Nodes of one name are one machine, which had the label of the last to join. So a copy in the first room passed for one in the second.

**Fix.** The ledger refuses a node whose machine runs in another rack, and the node says to give it a `--machine` of its own ([11701](../11701-labels-that-contradict.md)).

**Test.** `a_second_host_of_one_name_is_refused_in_another_rack_and_changes_nothing`, and `two_hosts_of_one_name_get_no_second_rack_by_a_restart`.
