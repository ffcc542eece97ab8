# 173. Recompute a dependency cone, not the grid

Status: current, and extended by 1490

**Problem.** Two cases recomputed the whole grid from the last anchor. When both holders of some blocks were
destroyed at iteration 47, on 24 machines, commits stopped for 73 s. And reading one value of an old commit
replayed, and flushed, every cell of up to 49 iterations.

## Options

| option | why not, or what it gave |
|---|---|
| More anchors, or a third copy of each difference | costs every cycle: a third copy is half as much copy traffic again |
| A replay of only the blocks in the cone | a cone of whole blocks grows by one block in each iteration, and soon covers the grid |
| A distributed replay of the cone, cell by cell | the storm's halo is 3 cells, so after 47 iterations the cone is 282 cells wider than the loss. By arithmetic it then holds most of the storm, and costs 20 iterations or more. Not built |
| **One node computes a cone, and stops wherever a record exists** | chosen |

A commit's record keeps its chain of differences, so the neighbours of a lost block still hold its halo in
every iteration since the anchor. The cone then does not grow at all. For a reader no chains are left, and the
same code gives the ordinary pyramid. Nothing is logged or flushed, and any failure falls back to the replay.

## What it took

Simulated, at real load on 16 nodes, with the costs of the run on 357 machines:
`cargo run --release --bin stratus-scale -- --nodes 16 --scenario lost-block --seed S`, seeds 1 to 3.

| step | longest gap in commits | cost in iterations |
|---|---|---|
| before: a replay of the grid | | about 64 s, or 70 iterations (one seed) |
| cones, with only the chains that commits keep | 49 to 63 s | 89 to 102 |
| also keep superseded chains until the next anchor | 13 to 17 s | 30 to 43 |
| cones go before the head's steps, and fetch 32 edges at once | 7.5 to 10 s | 11 to 19 |

**The wrong guess** was that chains reach back to the anchor. Every new plan moves some blocks, and a moved
block begins a new chain; so does a storm block whose chain has grown too long. The old chain was then
released. Through each such hole the cone grew, until the rebuild was slower than the replay. Nodes now keep
ended chains within 1/32 of the disk, while the run is under way.

The second surprise was that computing took 1.5 s of a 10 s rebuild. The rest was fetching edges, which waited
behind the head's steps for later iterations. Those cannot commit until the rebuild ends.

The rebuild gets as long as the replay is expected to take. Then the head goes back, but the rebuild goes on,
and the head jumps forwards again if it finishes first.

## Checking the result

Digests and statistics add up, so rebuilt blocks are checked exactly: with the surviving blocks' labels they
must give the commit's own summary. Nothing is stored before that.

A window has no digest of its own. Keeping digests of 1,024 tiles for each commit would add 11 kB to every
entry that 400 nodes read, and at full size a tile is still 2 million cells. So two machines compute the
window and must agree. That finds a faulty machine, but not a bug that both share; the simulator's readers
compare such windows with the reference.

A lease no longer starts a replay by itself. A reader asks for one when its cone is too large, or when the
cones of one commit have cost a node its share of a replay within a minute. Reading one value of iteration 49
on a grid of 2,000 by 2,000 now computes under 1% of the run again, where it replayed 49 whole iterations.

## On real machines

On 16 one-core VMs at real load, four runs of `--scenario lost-block` stopped for 7.5 to 11 s, and cost 7, 13, 17 and 21
iterations against a target of 12. A gap of 9 s is now 16 iterations, since those have become shorter.

## Left

A commit can be logged on the receipts of two nodes that have just fallen silent. A rebuild of the commit
before it is then wasted, which cost 3 s in one of the runs above.
