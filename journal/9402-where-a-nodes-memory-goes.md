# 9402. Where a node's memory goes

Status: current. It continues [1561](1561-history-by-what-is-scarce.md) and [8101](8101-three-states-and-a-quick-coding.md).

**Problem.** With twins, nodes held 300 to 350 bytes for each cell of 16. The target is 200.

## The account

Every report has a node's resident memory and its pool by use. These are bytes a cell, from a forecast day on 50 machines of family 26 at f2cc1f29, in the middle of a cycle.

| use | bytes a cell |
|---|---|
| states: five of a twin, and five to seven of a runner | 170 to 190 |
| earlier halos | 13 |
| sorted rows | 11 |
| fixed totals | 8 |
| records on their way to the disk | 6 to 11, and 30 in a cycle's first iteration |
| **in use** | **205 to 235** |
| resident | 300 to 325 |

Cached parcels, which we had suspected, are 12 while batches arrive, and gone before the states peak. The rest of the difference has three causes.

1. **Touched pages.** Before a cycle, a node touched seven states for each holder of a block, which is 224 bytes a cell. With the arriving rows that made 300 before the first step.
2. **Size classes.** jemalloc 5.3.0 rounds a buffer up by as much as a quarter, and with huge pages the padding is resident.
3. **Each node has its own peak,** and keeps those pages. When a disk stalls, the window grows to twelve and a runner holds thirteen states. On twelve machines that took single nodes to 390 bytes a cell in use.

## What changed

A twin can keep three states (journal 9100), and a node touches only the least that it will usually keep: six states of a runner and three of a twin. jemalloc 5.4 has no size classes for large buffers.

Three nodes with five shares and links of 25 MB/s, so with twins for 94% of the cells, on a busy Ice Lake Xeon. One run of each, with the same program and `disable_large_size_classes` off and on:

| bytes a cell | with size classes | without |
|---|---|---|
| each node's resident memory beyond its peak in use | 53, 39, 40 | 34, 24, 20 |
| all nodes at the cycle's end | 208 | 193 |

## Not built

- **Dropping the states that await their commit.** Each becomes the newest commit, which readers ask for, and a late twin or a moved block needs its halos. Each such request would decode a chain of up to 50 records.
- **Coding those states backwards,** against the three after them, would take them from 16 bytes to about 1.5, and a request would decode at most nine records. It costs a second record for each step of a node that is ahead, which is about a tenth more processor time.
  Processor time is the scarcer of the two, and a node with a smaller `--memory` already gets a narrower window.
- **Running with 48 bytes a cell.** The storm's rows take 30 while they are sorted, and two states 32. That needs states on the disk.
