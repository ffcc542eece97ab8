# 1491. The founder's first copy, beside an empty folder

Status: replaced by 1500

**The problem.** A wide quorum shares two voters with every majority. One voter cannot, so a log from before the second voter needs nobody's vote.
The gate for that case keeps a restarted sole voter from answering until another machine has joined. A node with an empty folder opens the gate.

**Staged** on five real nodes, four times of four. After a power cut the founder returned on a copy from before anyone joined, a second machine returned empty, and three stayed off.
That is one old voter and four silent ones, which [the fault model](../docs/consensus.md#the-fault-model) allows.

- Both nodes passed the health check, listed no simulation, and committed 60 iterations of a new one.
- The other three then started, and waited for two voters. The pair did not stop, since it no longer had a sole voter.
- After `stratus declare-lost` the three listed their simulation again. All five nodes were healthy, as two clusters, and no health check said so.

**Options.** None is built.

| rule | cost |
|---|---|
| Detect the copy | The two nodes see exactly what they see when a new cluster's founder restarts before its first join |
| A restarted sole voter adds nobody until `stratus found` is run on its folder again, which draws a new cluster id | It ends the fault: a second cluster then needs an operator's word, and the health checks name it. But a founder that merely restarts before the first join needs that command too, and every launcher must know when to give it |
| Call the copy beyond the model | A snapshot of a machine that was set up first is an ordinary old disk |

The second is the rule to build. Until then the fault is a known issue, with a script.
