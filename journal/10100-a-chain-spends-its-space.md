# 10100. Three states while a chain fits its space

Status: current. It was reverted for the reason in [10000](10000-the-last-days-at-full-size.md), which [12300](12300-a-chain-keeps-its-space.md) removed. [10101](10101-copies-on-idle-links.md) asks whether copies should replace some twins.

**Problem.** On fifty machines the processors limit a cycle, and coding is 40% of a calm cell ([9001](9001-fifty-machines-again.md)).
Their disks hold a node's share of the state 31 times. The quick codings needed 64, which was a margin and knew nothing of the retention or of other runs.

## The options

`cargo run --release -p stratus-codec --example steps -- iterations=49 first=3`, with `states` and `quick`. Its data need about 6% more bytes than the benchmark's.
The times are one run each on a busy Zen 5, whose codec was limited to AVX2. Those of Zen 3 are from 9100.

| a calm cell, iterations 4 to 49 | coding on Zen 5, ns | on Zen 3, ns | bytes | its chain, in raw blocks |
|---|---|---|---|---|
| five states, Golomb: those disks before | 5.4 | 7.8 | 1.05 | 3.9 |
| five states, sieve | 3.1 | | 1.19 | 4.3 |
| three states, Golomb | 4.0 | | 1.28 | 4.5 |
| three states, sieve | 2.8 | 4.2 | 1.35 | 4.8 |

The first three records take 13.5 bytes in the Golomb code and 14.2 in bundles. On Zen 5 they took 9.9 ns each, and 5.9.

## The rule

The leader already sets space aside for each block's chain, from the disks, the retention and the other runs (`coordinator/run_limits.rs`). A chain that outgrows it begins again.
By our count those disks get five or six raw blocks, and four if they are a little smaller. **So the quickest chain fits in space that was reserved and not used.**

A chain gets one raw block for its first records, and may spend the rest evenly until its end (`storage/coding.rs`).

| a record whose bytes cross no slow link | coding |
|---|---|
| its chain is within that allowance, and the block is smooth | three states, quick |
| its chain is within it, or may last from anchor to anchor | five states, quick |
| any other, and all while the node's own disk is three-quarters full or behind | five states, Golomb |

The rule predicts no size. A chain that passes its allowance takes five states until it is within it again. The last row is there because the leader divides the sum of all disks,
and because a lease or a leak can fill one whatever was planned. It applies to a disk that is behind, too, for the reason below.

## What it gained

Two cycles of `--nodes 4 --shares 16 --disk 10GB --link-mb-s 100 --check windows`, three times in turn, on 32 quiet cores of Zen 3 (AVX2). Those disks hold a share 31 times, and 95 to 98% of the cells had twins.
The second build has only this rule, without its part about disks that are behind. Five runs were right. The check of the sixth, with the older build, was cut off by our time limit.

| median and range of six cycles | before | after |
|---|---|---|
| processor s | 453 (447 to 522) | **401** (392 to 418) |
| a node's steps, processor s | 100 (98 to 115) | **87** (84 to 92) |
| the nodes' memory, GB | 29.7 (24.0 to 29.8) | 23.4 (22.1 to 27.3) |
| flushed, GB | 12.9 (12.7 to 13.1) | 16.5 (16.0 to 16.5) |
| cycle, s | 23.5 (21.0 to 24.5) | **25.9** (17.2 to 29.4) |

**The steps became an eighth cheaper, and the cycle longer.** We had counted a sixth more bytes, and there were 28% more. We did not find out why. A runner's lagging commits would explain a part (see below).
The four nodes shared one disk. Ten of the twelve cycles flushed 0.53 to 0.65 GB/s while the cores were half idle, so that disk probably set the pace. The fifty machines' disks wrote 1.3 GB/s or more each, and took 0.2.

So room is not enough. **A node now codes compactly while its last write took over 0.5 s.** A disk that limits a run has the whole window's records waiting, which takes seconds.
The fifty machines' writes took 9 to 29 ms, unless they stalled ([9301](9301-the-two-bursts-of-writes.md)). The share of time for which a disk is busy, which [8101](8101-three-states-and-a-quick-coding.md) used, had ruled them out too.
This part is tested in the simulator, and its gain has not been measured.

## On fifty machines

One forecast day on Zen 4 ran this rule without that last part, and with other changes to the step (0f69b86e). So it shows the disks, and no gain of the rule alone.
Each cycle flushed 384 to 394 GB, against 320 in 9001. Chains had six raw blocks for two cycles and then five, so they kept their full length. No disk filled, and the mean one held 13 GB at the end.
A node's steps took 98 to 104 processor seconds. The worst node waited for its disk for 0.0, 1.3, 0.3, 0.8 and 5.4 s in the five cycles, so stalls remain.

## What was not built

- **Unary digits** can be no shorter than the Golomb code, which saves 5% with three states. They need `pext`, a fourth code and a change of format.
- **Another third state.** The ages 1, 2 and 4 took 3% more bytes than 1, 2 and 3, and the ages 1, 2 and 5 took 7% more. A runner uses those while the commits lag.
- **A rate of decay for each cell.** We guessed that the coarse residuals come from cells that converge at another rate than their tile.
  In NumPy, a further term of (d1 - d2)² / d1 lowered their share only from 15.5% to 15.2%. So they come from mixtures of modes, which need more states.
- **A shorter loop.** With AVX2 the sieve has about 18 instructions a cell, and most of its samples that stand out are at loads of the older states.
