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

**We had expected that to be enough.** But after a second lost rack on fifty machines the window fell to one, and the last five iterations took 3.3 s in place of 2.
The count had reached the limit, since it includes the whole records of the takeover, while the disks held 500 of 800 GB. So small differences always get three quarters of a raw block beside such a chain.
That is not reserved, but only a block that begins again can use it. Its gain has not been timed.

**The cost.** A run whose records do not compress may open one iteration at a time until its chain ends, after a loss that takes its window's space. That was not timed.

## Three states, again

`--nodes 3 --shares 9 --link-mb-s 50 --disk 7500MB`, one cycle, twice in turn, on eight cores of a busy Zen 5, with folders in memory. Twins had 96 to 97% of the cells. Every answer was right.

| | five states | three states |
|---|---|---|
| a node's steps, processor s | 29.1, 32.8 | 25.2, 27.2 |
| of which outside trigger and aggregate | 10.9, 11.4 | 7.2, 8.4 |
| flushed, GB | 7.4, 7.4 | 9.2, 9.3 |

The second build also touches more memory beforehand ([12301](12301-what-busy-machines-still-do.md)). Other programs used the same cores, so the cycles' times say nothing.

## On fifty machines

These are forecast days at full size on the same fifty Zen 3 machines, with quiet hosts, one after the other. Both builds have this rule and that round's changes to the planner and the scheduler.

| | three states | five states |
|---|---|---|
| cycles, s | 24.3, 24.6, **27.4**, 26.2, 26.2 | 26.7, 25.9, **26.9** |
| a node's steps in the first three, processor s | 114 to 116 | 127 to 132 |
| flushed in those, GB | 381 to 394 | 314 to 321 |

So steps are an eighth cheaper, and the mean of three cycles is 1.1 s shorter. **The slowest cycle shows no gain,** in one run of each.

With three states, a calm cycle and two that each lost a rack took 23.5, 29.3 and 32.9 s, and flushed 374, 407 and 413 GB. No limit fell, and the fullest disk held 16.5 of 20 GB.
The first table's machines were others.
