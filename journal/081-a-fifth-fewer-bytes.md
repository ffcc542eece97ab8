# 81. A fifth fewer bytes

Status: replaced by 156

**Problem.** On one-core machines every byte that is copied passes through the core that computes.
[Entry 20](020-predicting-cells.md) had a converging value at under 5 bits, yet a cycle flushed 7.2 bits
a value. So we asked where the bits are.

**Data.** Two cycles of the job on a grid of 24 x 180 x 280, at the stand-in's densities, calm and
storm together. Bits a value, in groups of 8 as they are packed, worked out with NumPy.

| a chain's record | first | second | third | later: at iteration 5; 15; 40 |
|---|---|---|---|---|
| as it was | 32 | 17 to 19 | 11 to 13 | 5.0; 4.7; 4.3 |

A chain of 25 spent over a third of its bytes on its first three records.

## The guess had a flaw

It was `change * clamp(ratio, 0, 1)`, where `ratio` is that of the last two changes. Where a cell's
change passes through zero the ratio is anything, and one such cell widens its whole group. The same
guess can be written `change + (change - change_before) * ratio`. Clamping there bounds only the small
term, so the worst that it can be is linear or quadratic.

| at iteration 15 | packed | its entropy |
|---|---|---|
| as it was | 4.72 | 3.63 |
| **the ratio clamped on the small term** | **4.20** | 3.44 |
| and held near a rate for the tile, set by hand | 3.99 | 3.37 |
| and a fourth past iteration | 3.49 | 2.92 |

The second row costs one subtraction. The third needs a rate to be estimated and sent, for 5%. The
fourth keeps another whole state in memory. Neither was built. Nor were these:

- **Escapes in place of groups** (two bits a value, and wider codes for the few that need them), with
  the best widths for each tile: 0.3 bits better at iteration 15, 0.5 at 40, and 0.15 worse at 5.
- **Predicting a first record from the plane below**: 25 to 26 bits for 32, once observations have
  roughened the field. The smooth initial state would take 10, and would have flattered it.
- **Predicting a change from its neighbour's**: 0.2 to 0.4 bits of 18, on one record in a chain.
- **Coding halos** against the last two. They are 40% of the bytes on the wire on 16 nodes. By
  arithmetic it loses on one machine and gains a few percent on slow links; it was not run.

## Chains of 50

A chain now runs from one anchor to the next, so a cycle starts one chain and not two.
`cargo run --release -p stratus-codec --example measure -- CHAIN FILE...`, on a busy Xeon VM:

| | calm, bits | storm, bits | calm: decoding, ns a value |
|---|---|---|---|
| as it was, chains of 25 | 6.44 | 14.07 | 1.8 |
| the new guess | 6.01 | 13.41 | 1.3 |
| **and chains of 50** | **5.02** | **12.74** | 1.1 |

A stand-in cycle on 16 nodes flushes 5.8 to 5.9 GB where it flushed 7.3 (three runs each).

**The price** is that a holder decodes twice as many records before it can take over a block or
answer a reader. So a chain is now decoded a tile at a time, and only its last three iterations are
ever written to memory, which is the gain in the last column. A kill at iteration 25 used to meet a
chain that had just begun, and now meets one of the mean length. Two cycles of `forecast-day`, with 16
nodes on 8 busy cores, had no failed read in 1,519, and the slowest 1% took 0.77 s. That is one run.

**A mistake.** At first every chain was given 50 iterations. But where disks are tight a chain is cut
short by its size, and the leader, which counts what readers' leases hold by whole chains, would have
counted twice as wrongly. There a chain still ends at 25.
