# 647. The time of child processes counts as the node's overhead

Status: current

Area: leaders and links

**How it showed.** By reading. Up to four decoders run at normal priority and steps at a low one, so on a node with few cores they delay the steps.
A node is not meant to be blamed for load that the cluster gave it, but the leader knew nothing of this load. A node that was wrongly
marked slow was not staged. What was seen is that a node which decoded tables without pause reported no such work.

**Cause.** Overhead was the processor time of the node's own threads.

**Fix.** The driver reads each decoder's and compiler's time from the OS while the child runs, and adds it to the overhead and to `other_s`.

**Test.** `test_the_time_of_a_decoder_counts_as_work_of_its_node` failed before the change.

**Cost.** One open file for each child, which is read at most every 5 ms. A child's last moments are not counted. It works only on Linux.
