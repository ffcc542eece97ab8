# 10910. A disk that moved to a faulty machine cleared that machine's node

Status: current

Area: voters and members

**How it showed.** Seeds 1799590820551021 and 1799590820551561 failed with "was blamed for another machine's wrong cells". In both, the right node was overruled, and then another node's disk moved to its machine.
We first suspected the new checksums of a step's inputs. They have no part in it: the rule dates from [9601](../9601-samples-and-doubt.md).

**The check was wrong.** A node that takes a faulty node's place on its machine inherits the fault, since it has the same processor. The check knew only hosts.
It now also accepts a faulty node that was never overruled itself, if it is on a culprit's machine. A node that is overruled must still be a culprit.

**The bug behind it.** The ledger takes such a move for an exchange of labels, and lists the machine's running node as down under the label that is free.
That process joins again at once, as a new node that displaces nobody, and so it inherited no fault. It got work again without `stratus clear-fault`, until a check found it once more.
A process that is faulty now stays so, under whatever label it joins.

**What remains.** Until that process has joined again, the ledger lists it as down and faulty under the label that the disk has left. That took 30 and 240 ms in the two seeds.

**Tests.** `a_disk_that_moves_to_a_faulty_machine_inherits_the_fault`, and `a_faulty_node_stays_faulty_when_a_disk_moves_to_its_machine`, which fails without the fix.
