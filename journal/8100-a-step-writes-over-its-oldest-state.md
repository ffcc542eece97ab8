# 8100. A step writes over its oldest state

Status: current. It continues [1700](1700-a-shorter-step.md) and [1720](1720-why-cheaper-parts-gained-nothing.md), and [8101](8101-three-states-and-a-quick-coding.md) continues it.

**Problem.** At full size, steps take 113 of a node's 140 processor seconds, and nine calm cells in ten are computed twice
([8000](8000-where-a-full-cycles-time-goes.md)). A prototype in C took a calm cell and its record from 25 ns to 15, by moving less memory.

## Where the time goes

`perf` on `--nodes 4 --shares 2 --cycles 2`, on four cores of a busy Ice Lake Xeon, with this entry's change but not the next's.
That is 1.0e9 steps of a cell, with no twins, so a second is a nanosecond a cell.

| part | s |
|---|---|
| trigger, fold and aggregate | 31 |
| coding records | 6.5 |
| storing the new cells, and clearing buffers | 2.3 |
| digest | 1.5 |
| first touches of pages | 5.9 |
| the protocol's thread: sockets, TLS and their copies, for 2.4 GB | 7.5 |
| the same: cutting, coding and decoding halos | 3.2 |
| the same: all else, of which no function has over 0.1 s | 6.9 |
| writes, with their copy and checksum | 2.4 |
| consensus and its log | 3.5 |
| sorting and selecting rows | 3.1 |
| **all** | **82** |

A second holder decodes nothing. A record's byte costs about 4 ns on its way to two disks, over loopback.

## The roofline

| bytes a calm cell | read | written |
|---|---|---|
| the newest state and the fixed totals | 20 | |
| the new state, in fresh memory, which the processor reads first | 16 | 16 |
| three of the four older states | 48 | |

On 32 busy cores of a Zen 3, every variant below moved about 90 GB/s. So there a cell's time is its bytes, and each state costs 3 ns.

## The change

The kernel appends cells to a small buffer, and a sink takes them a tile at a time (`NewCells`). The coder reads the tile of each earlier
state, and then stores the new cells over the oldest, whose lines are now in the cache. It works for every path of the kernel and every layout.

- **Ownership is checked, not assumed.** The cache offers a state that no reader or step can ask for. The step takes it when it starts, and overwrites it only if `Bytes` finds no other holder.
- **A cancelled step loses nothing.** The overwritten state is on the disk as a chain. The next attempt codes against one state fewer.
- A queued step holds its history by weak references. That replaced a task which followed the cache's evictions.

One thread for each core took 5 million calm cells through the product's kernel, digest and coder, in blocks of 100 x 90 x 70. Figures are medians, in ns a cell.

| | Ice Lake, one core of a busy VM | Zen 3, 8 cores | Zen 3, 32 cores |
|---|---|---|---|
| the step alone | 11.8 | 8.6 | 16.2 |
| with digest and record, in fresh memory | 23.3 | 16.8 | 34.5 |
| over the oldest state | 20.9 | 15.3 | 30.6 |

## What did not pay

These were timed on the Ice Lake.

| idea | result |
|---|---|
| The fold prefetches the history, as the prototype's does | coding fell by 1.2 ns, and the fold rose by 1.7 |
| The digest prefetches the oldest state | within the noise. On Zen 3 it gained 2 ns with 32 cores, and nothing with 8 |
| Bands of rows that fit the second-level cache | not built. Blocks of 100 x 23 x 70 stood in for them, and took 21.8 ns against 20.9 |

We had expected the bands to gain 12%, as in the prototype. The product's fold already works in bands of totals, and narrow planes repeat more triggers.

## Not built

**Several iterations in a sweep** would halve the bytes again, which matters where memory is the limit. It needs a halo of nine cells, and tasks that span iterations.

**Verifying cached cells.** The coder loads every state that it uses, so a sum of their vectors would cost one addition each, or about 0.3 ns a cell.
That finds a flipped bit in a block's own step, but a neighbour may have read the bit as a halo before or after. So each face of a block needs a sum too.
