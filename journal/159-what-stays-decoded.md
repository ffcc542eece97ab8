# 159. What a node keeps decoded

Status: current

**Two problems with one cause.** A node kept decoded cells in two pools: half of its memory for runs
with open iterations, and a sixteenth for everything else. When a run stopped, the large pool lay empty.

- The codec's history was dropped at once, so calling `run` one iteration at a time flushed 3.5 times the
  bytes.
- A share of a commit that was larger than the small pool was decoded again for every field that a reader
  asked for.

**Change.** Whatever runs leave of the large pool goes to values that were used lately: first those that
can be read, then the history of stopped runs. "Lately" is 30 s for a stopped simulation, and stays 2 s for
a running one, which keeps making new values. After that only the small pool holds anything, so an idle
node still shrinks. History from before an anchor is dropped, since no record can use it.

| | before | after |
|---|---|---|
| 49 calls of `run`: bytes flushed, over those of one call | 3.5 | 1.0 |
| reading 40 fields, 512 MB: processor time on 3 GiB nodes, over that on 16 GiB nodes | over 4 | 1 |

## When memory is short

The codec now wants five earlier states, where it wanted three. They stay within the same half of the
memory, which also pays for [the past of halos](158-coding-halos.md), and the oldest go first. Bits a value
in the copies of iterations 2 to 49, on 3 nodes with 100 x 180 x 280 cells:

| memory, in a node's shares of the state | bits |
|---|---|
| ample | 2.81 |
| 10.6, as on 40 machines of 8 GiB at full size | 2.90 |
| 7.4 | 3.45 |

**Tried, and of no use.** Going by iteration, a block that has been stepped keeps one more state than a
block that has not yet, and it is the second that needs it. We ranked history by its age within each block
instead. With another simulation forcing frequent evictions, that gave 2.95 bits for 2.94, and 3.55 for
3.64. It was not kept.
