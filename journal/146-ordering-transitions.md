# 146. Sort observations, not transitions, for `Ordered` fields

Status: current

**Problem.** Each plane's transitions were sorted by comparison, by cell, origin and number, in every
iteration. An ordered transition cost 20 to 40 times a summed one.

**Choice.** What one observation emits to one plane is in order already. `fold/lists.rs` keeps it as a
*segment*, sorts only the segments, and deals their transitions to the cells with a counting sort. With
a reach of 2 there are 25 times fewer things to compare. A transition takes 4 bytes and its values, and
a segment 24; before, each transition took 24 and its values.

Round a short periodic axis, two images of one observation can reach the same cell. A region is no
longer than its axis, so each emit lands in it through at most one image, and the number of a
segment's first transition still orders it.

A loop now fills a box ([14](014-the-plain-loop.md)) for an ordered model too, if it has one `emit` that
every turn reaches. Otherwise an empty cell would be taken for a transition, or two emits would lose
their order.

Processor time for a transition of two fields, in a whole step: 100,000 observations on 40^3 cells, a
`nearby` loop, and an aggregate that updates the cell once for each transition. The machine was a busy
32-core Xeon VM, so each row has its own time for the same loop with sums.

| | ns | with sums, ns |
|---|---|---|
| comparison sort | 167 | 3.9 |
| segments and a counting sort | 36 | 2.3 |
| and boxes | 18 to 29 | 2.8 |
| and prefetching the next segments, and one copy for each plane of a box | 16 to 18 | 2.4 to 3.6 |

That is 5 to 6 times a sum; the aim was 5. Dealing is still the largest part, because a plane's
transitions take 6 MB and miss the second-level cache. Part of the rest is the aggregate itself, which
must now visit every transition in turn.

Keeping the order between iterations was not tried: a trigger may emit differently each time.

**Memory.** The lists report their capacity at every safepoint, so they count against the node's budget
for large steps (`crates/node/src/scheduler/memory.rs`), and a step that passes it fails.
