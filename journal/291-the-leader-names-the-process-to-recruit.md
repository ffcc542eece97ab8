# 291. The leader names the process to recruit

Status: current

**Problem.** The leader asked consensus for voters by address. A voter was down, and a second node of
another machine started at its address. The leader wanted to keep the voter that was down, so it listed that
address, and consensus recruited whoever answered there. Two of the three voters were then on one machine,
and the loss of that machine's disks lost the log. The simulator found it in one of the first 700 seeds
after hosts began to swap addresses.

A second path led to the same state. When the leader chose the newcomer in place of its machine's old voter,
consensus kept the old voter to make up the number, because it was healthier than the one that was down.

| option | why not |
|---|---|
| leave out the address of a voter that has been displaced | three voters become two, which [201](201-voters-follow-the-enrolled-machines.md) forbids |
| always choose the newcomer as its machine's voter | it can be recruited before it joins, while the leader does not know its machine |
| shrink to one voter for each machine afterwards | the disks can be lost before that. In the seed they were, 50 ms later |
| **name the process with the address** | |

**Decision.** A wanted voter is an address and the random number of the process that joined there. Any other
process refuses to be recruited. A voter that is down is listed with no process, which keeps its seat and
recruits nobody. This replaces the convention that an address listed twice keeps a seat.

A node with an empty disk now votes again only after it has joined, which takes one entry of the log.
