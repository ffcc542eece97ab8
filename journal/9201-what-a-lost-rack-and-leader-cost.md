# 9201. What a lost rack and a lost leader cost

Status: measured

**The question for separate machines.** A lost rack, a lost leader and a paused leader should each cost at most 1.25 calm cycles. Only real links give blocks twins, and make a takeover slow.

Twelve AMD machines of 8 cores with AVX-512 ran each scenario once at f863eef8, with 96 shares: a calm cycle, and then one with the fault at iteration 25. The sampled iterations were right.

| fault | calm, s | with it, s | ratio | the longest gap, s | nodes declared late |
|---|---|---|---|---|---|
| one rack of six is destroyed | 23.0 | 34.2 | **1.49** | 3.6 | 2 |
| the leader is killed | 20.2 | 29.5 | **1.46** | 4.3 | 2 |
| the leader is paused | 21.0 | 24.2 | 1.15 | 2.9 | 1 |

**Two of the three miss.** On so few machines the lost cores alone explain about 1.08 for the rack and 1.04 for the leader. After the leader's loss a second node was declared late too.
The logs were not kept, so the rest is unexplained. In that run, one machine's benchmark process did not exit, and was ended at its time limit.
