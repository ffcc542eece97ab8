# 4303. A sound machine was named as faulty, for a block that it had only copied

Status: current

Area: leaders and links

**Who found it.** The simulator, once wrong steps struck among other faults.

**How it showed.** A twin took its runner's wrong record. The iteration was then placed again, and another node computed the block. The arbiter overruled the twin, and the faulty runner kept its work (P15).

**Cause.** A mismatch named the senders of the receipts.

**Fix.** A record's label and its receipts name the node that computed it. The arbiter is therefore on neither of those machines.

**Cost.** Two or three bytes in each label and receipt.

**Tests.** `a_mismatch_names_the_nodes_that_computed_the_block_and_not_those_that_copied_it`, and the simulator's check of blame after every entry.
