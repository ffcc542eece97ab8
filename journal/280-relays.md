# 280. Relays: the leader hears from one node in every 20

Status: current

**Problem.** Every node asked the leader for entries and sent it reports, about 3,300 calls a second at 400 nodes
([141](141-what-limits-400-nodes.md)). On one-core machines a lone message costs 0.6 to 0.8 ms of processor time, for
both ends together, so the leader's core was nearly saturated.

## The design

The members are divided into groups of 20. The fastest working member of each group that is not a voter is its relay.
That is a function of the ledger, so nothing is elected and nothing is logged. The relay serves the log from its own
replica, and forwards its group's reports in one message every 0.2 ms for each member (80 ms at 400). A report that
says that a block is ready is forwarded at once, because a step waits for it.

| rule | why |
|---|---|
| only the leader acknowledges a report | a relay holds no state that can be lost, and one timeout covers both hops |
| after 200 ms beyond the merge period, the node turns to the leader, for its entries too | the request for entries may rightly wait for seconds, so only the reports can show that a relay has stopped |
| each report adds that time to when the next is due | a failed relay then uses up none of the failure detector's timeout. A paused node is found up to 0.3 s later than before |
| a failed relay is avoided for 1 s, and then for twice as long each time | a leader that stalls makes every relay fail, and must not get all the load back for long |
| reports are numbered | one can arrive both ways, and its costs would count twice |
| a relayed report is ignored if the node's connections have closed | it may be older than the kill |
| a node that fails to reach the leader uses no relay | it would stay up although it cannot propose, and repairs would wait for it |
| proposals never pass through a relay | reads stay linearizable, and [the bound on stale tokens](037-how-stale-a-token-may-be.md) is unchanged |

## Measured

| | direct | relayed |
|---|---|---|
| the leader's requests in 20 short iterations, 60 simulated nodes | 1,650 | 388 |
| the same, with steps ten times as long | 2,588 | 920 |
| a forecast day's two cycles on 18 one-core EPYC VMs, one run, s | 38.3, 38.8 | 39.6, 40.5 |
| there, the leader's cores | 0.38 | 0.40 |
| there, the longest gap in commits at the kill, s | 4.0 | 3.8 |
| there, nodes declared late | 1 | 1 |

The scenario `relays_spare_the_leader_most_of_its_requests` gives the second row. On 18 machines the relay was forced on.
That run shows only that relays work there: the leader also computes, and runs scatter by 1.5 s. **The leader's processor
time in a large cluster of separate machines was not measured for this entry.** By design the relays send it at most 250
messages of reports a second. Its liveness probes still cost a ping to each node every 2 s.

Three random seeds in four use relays. Of 3,000 seeds none failed; 2,193 relayed a report, and in 1,699 a relay failed.

## What failed

**We expected relays to help many nodes on one box too.** With 250 nodes on 8 cores, a process waits longer for a core than
the timeout, and 1,658 attempts failed against 1,749 reports relayed. The cycle took 48.9 s, against 36.9 and 38.7 s,
although that build also had more false verdicts of its own. The leader there has under 2% of the processor time, so there was
nothing to gain. Relays are therefore off where shares are thin, and below 100 members.

A scenario in which a relay holds a killed node's report passed without the rule that it was written for. A unit test now
covers that rule.

## Not built

| option | why not |
|---|---|
| the relay acknowledges reports itself | it would have to resend them to each new leader, and its loss would lose receipts |
| relays watch their nodes, in place of the leader's probes | a second failure detector |
| a checksum on each relayed entry | a relay with faulty memory can corrupt its group's replicas. The ledger's checksum finds that, but the alarm then names the whole group |
