# 12300. A chain keeps its space to its end

Status: current. It removes the reason for which [10100](10100-a-chain-spends-its-space.md) was reverted.

**Problem.** The leader gives each open iteration a limit on its blocks' chains, from the disks of the machines that are alive. A node ends a chain that is over the limit with a whole record.
When a machine was marked down in mid-chain, the limit fell, and all chains began again at once. We had blamed three states for that ([10000](10000-the-last-days-at-full-size.md)).
But the logs of 7eddf217 on fifty machines show it with five states too:

| cycle | the limit, in raw blocks | from the cycle's iteration | flushed, GB | cycle, s |
|---|---|---|---|---|
| calm | 6 | | 315 | 26.7 |
| a rack of ten is lost | 6, then 3 | 44 | 442 | 36.8 |
| another, in the next cycle | 5, then 2 | 43 | 467 | 48.3 |

**Beginning again did not even lower the peak.** At iteration 43 a chain lacks 0.6 raw blocks of differences. A whole record and the three after it take 1.9, and the old chain goes only with the commit.
A limit under five also halves a chain's length, so iteration 25 and the anchor are then written whole, before their commits.

## The options

These were compared by counting, with the disks of that day.

| option | one machine is lost | a rack is lost |
|---|---|---|
| chains spend less than their limit | it needs a margin of a fifth, which is the gain of three states | no margin suffices |
| a node goes on if its chain is nearly at its end | the length is still halved | it passes a limit that has no slack, on tight disks |
| the limit stays, while it fits beside two whole blocks and the window | holds | gives 2 or 3, where chains have used 3.5 to 4.3 |
| **the limit stays, while it fits beside one open iteration** | holds | holds |

## The rule

The head's chain keeps the limit of its oldest open iteration, if the disks have room for that, for one more whole record, and for the chain's base. An anchor is no such base, since it has space of its own.
The window and the leases give way. The next chain gets the lower limit. If even that does not fit, the limit falls as far as it must, and full disks end chains as before.
The limit is in the ledger, so a new leader keeps it.

That can leave the window one raw iteration. So it also uses what the chain has not filled, which the leader now counts from the sizes of the committed records. It had counted each as a raw block.
On the fifty machines the same count had held a widened window at about nine iterations, by our arithmetic. Their logs never have more than eight.

**The cost.** A run whose records do not compress may open one iteration at a time until its chain ends, after a loss that takes its window's space. That was not timed.

## Three states, again

`--nodes 3 --shares 9 --link-mb-s 50 --disk 7500MB`, one cycle, twice in turn, on eight cores of a busy Zen 5, with folders in memory. Twins had 96 to 97% of the cells. Every answer was right.

| | five states | three states |
|---|---|---|
| a node's steps, processor s | 29.1, 32.8 | 25.2, 27.2 |
| of which outside trigger and aggregate | 10.9, 11.4 | 7.2, 8.4 |
| flushed, GB | 7.4, 7.4 | 9.2, 9.3 |

The second build also touches more memory beforehand ([12301](12301-what-busy-machines-still-do.md)). Other programs used the same cores, so the cycles' times say nothing.
