# 8101. Three states and a quick coding, where bytes are cheap

Status: current, but [9100](9100-a-sieve-for-narrow-residuals.md) replaces its rule about disks. It continues [8100](8100-a-step-writes-over-its-oldest-state.md), and changes [1561](1561-history-by-what-is-scarce.md) and [1580](1580-the-coder-written-once.md).

**Problem.** A record took 40% of a calm cell's time, and its history most of a node's memory. Fewer states make larger records.
A byte costs 14 ns on the links of fifty machines, about 4 over loopback, and about 1 on its way to a twin's own disk. So no one record wins.

## The options

The method is 8100's. Times are ns for a calm cell's step, digest and record. Bytes are a calm cell's at iteration 20, and a storm cell's mean over 20.

| states | code | Ice Lake, busy | Zen 3, 8 cores | Zen 3, 32 cores | calm bytes | storm bytes |
|---|---|---|---|---|---|---|
| 5 | **compact:** Golomb codes, as before | 20.9 | 15.3 | 30.6 | 1.12 | 4.6 |
| 3 | the same | 19.1 | 14.6 | 24.6 | 1.35 | |
| 5 | **quick:** bundles | 21.1 | | 30.4 | 1.30 | 4.8 |
| 3 | **shallow:** bundles | 18.9 | 12.3 | 24.7 | 1.61 | |

Where memory is the limit, only the number of states counts. Where it is not, bundles gain as much again. The Zen 3 has AVX2.
Decoding one record to fresh memory took 7.5 ns on it, and 6.4 with bundles. Over 50 iterations a storm cell takes 2.8 bytes with five states and 4.9 with three, so rough blocks keep five.

**Bundles.** Eight values of a field get the width of the widest, so a vector packs 16 bundles with shifts alone. One portable source gives the
same bytes with AVX-512, AVX2 and SSE2. These are bytes a calm cell for some layouts, from NumPy on a low part of a block, with their headers.

| | ages 1, 2, 3 | 1, 2, 4 | 1, 2, 5 | 1, 2, 4, 5 |
|---|---|---|---|---|
| the residuals' entropy | 1.07 | | | 0.97 |
| eight cells that are four apart, as they lie in a lane | 1.58 | 1.59 | 1.65 | 1.42 |
| eight neighbours, by a transposition | 1.43 | 1.43 | 1.46 | 1.33 |
| **and guesses rounded up, so that two bits cover errors of up to 2** | 1.36 | 1.32 | 1.35 | 1.22 |
| four neighbours | 1.33 | 1.31 | 1.33 | 1.22 |

The third state may be any of the older ones. So a step codes against whichever it can overwrite.

## Who chooses

We expected the planner to. But a node knows all that matters, and any node decodes any record, so no plan has to change (`storage/coding.rs`).

| a record | coding |
|---|---|
| while the disk has lately been busy for over a fifth of the steps' time | compact |
| that crosses a link below 0.6 GB/s, or an untested one. Loopback counts as fast | compact |
| any other | shallow if the block is smooth, and else quick |

A block is smooth while its three-state records take at most a sixth of its size.
 Halos follow the link's rule. At 0.6 GB/s a thread's half byte more takes under 1 ns of the link, which eight threads share.

**A twin does not wait for the commit.** A state could be overwritten only once a later one was committed. But in a cluster most nodes are at the end
of the window, six iterations ahead of the slowest. Readers and neighbours ask the runner, so a twin now keeps only the states that its records need, whatever the lag.
If the runner is lost, and a reader or a late neighbour wants an earlier state, the twin decodes its chain.


## On twelve machines

The question: with twins, what do a node's memory, its steps and a cycle's end gain? Twelve Zen 4 machines of 8 cores ran three calm cycles of 96 shares,
with 96% of the cells twinned. "After" has all of 8100 to 8102 and other changes too, but took the compact coding only once a disk was busy for longer than the steps. It ran first, on fresh machines. Every answer was right.

| three cycles | before | after |
|---|---|---|
| a node's digests and records, processor s | 32, 31, 31 | 35, 25, 29 |
| a node's steps | 110, 105, 102 | 108, 96, 103 |
| all processor s | 1,577, 1,507, 1,444 | 1,601, 1,408, 1,635 |
| the nodes' peak memory, bytes a cell | 305, 350, 350 | 266, 289, 328 |
| flushed, GB | 86, 88, 88 | 114, 117, 154 |
| nodes that were declared late | 0, 0, 1 | 1, 1, 3 |
| cycle, s | 24.1, 20.7, 24.4 | 30.3, 24.2, 42.5 |

**That is a loss.** Only the second cycle is a fair sample, and its steps gained 9%. In each cycle a disk stalled for 3 to 16 s, mostly just after the anchor, when every
machine writes 1 GB at once. A third more bytes is the likely cause. We had taken a disk of 3 GB/s for free. So the quick codings now need a disk that is mostly idle. These disks were busy
for 0.4 of the steps' time, so they keep compact records and five states, and gain only 8100's overwriting. That rule has not been run on them.
The next thing to try there is the compact code with three states, which would add about a seventh to the bytes.

In the third cycle two nodes were late at once, and the open iterations were placed again with other blocks. The leader then found that a step had read other blocks than were
committed, and computed them once more. By the code, that is a false alarm: a reused record sums the digests of its old neighbours (`coordinator/inputs.rs`). It was not reproduced.

Even with three states, memory was far from 200 bytes a cell. Three states of twinned blocks and seven of a runner's are 160, and rows, totals, records and the allocator's free pages are the rest.

## What failed, and wrong guesses

- **We counted 20 vector operations for a bundled vector against 46, and expected half the time.** On the Ice Lake, whose cores are shared, the first version was slower: 7.1 ns against 5.3.
  It predicted into a buffer and packed from there, and waited for memory in only one of the two. With one loop and prefetches it is level.
- **Integer prediction** would need no rounding mode. But a few percent of `w` cross a power of two in each iteration, and each would widen its bundle by 20 bits for three records.
  It was not built. The codec instead sets the rounding mode and subnormals itself, for old records too.
- Carrying the fit's equations from tile to tile saved 2% with five states and nothing with three. A reweighted fit would save 4%, for five fits. Scaling each cell's changes doubled the bytes.
- **A packed history** was not built. Two states and a byte of each value would move 60 bytes a cell against 68, and the states that await their commit are in memory anyway.
- **Keeping only borders for late neighbours** was not built for runners. Each state becomes the newest commit in turn, and every read of it would decode a chain.
