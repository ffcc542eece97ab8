# 12300. A lost machine began every chain again

Status: current

Area: copies and disks

**How it showed.** A forecast day on fifty machines found it: one cycle flushed 110 GB more than the others in two seconds, and three nodes became late.
Two cycles that each lost a rack flushed 127 and 152 GB more than a calm one. No answer was wrong, and nothing was lost.

**Cause.** The leader worked out the limit on chains anew for each iteration, from the disks of the machines that were alive. When one was marked down, the limit fell below what the chains held already.
Every node then wrote all its blocks whole, at the same moment.

**Fix.** A chain keeps its limit until it ends, while the disks have room for it. The window and the leases give way first ([12300](../12300-a-chain-keeps-its-space.md)).

**Test.** `chains_keep_their_space_to_their_end_when_a_machine_is_lost`.
