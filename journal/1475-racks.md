# Racks: two holders must be apart

**The problem.** Three copies went to nodes that had joined one after another, and the first machines to join voted.
Machines start in the order of their names, and names follow racks. Destroying 8 neighbours of 48 lost acknowledged batches in both tries.

**The rule.** Some two holders of every value are *apart*: their labels differ or, where one has none, their names are at least a third of
the cluster from each other. A value that breaks this lacks one copy (`Ledger::copies_lacking`). Uploads, repair, drains, expiry, balance and the
release of surplus copies already counted copies, so they follow, and stored data needs no migration of its own.
Old entries replay as before because locations are computed only from format 9 on.

| option | why not |
|---|---|
| three copies in three racks | it stops uploads when one of three racks is down, and fills a small rack. One loss needs only two |
| cut the names into guessed racks | a real rack straddles a cut, so two copies in two guessed racks can be in one real one. Distance has no cuts |
| require distance by name for every commit | each join shifts the places, and two distant holders often have no third that is distant from both. Every takeover would wait for a plan. Such a block can be recomputed, so only labels bind a commit; plans and repair heed both |
| choose the second holder by rack in `Placement` | every checkpoint would store its nodes' locations. The planner ranks a third rack third instead, and with two racks left a takeover may plan again |
| skip along the old ring to the next rack | the first node of each rack would take the copies of the whole rack before it. The ring now deals racks in turn |
| heed one or two labels (built first) | with racks of 2 and 1, one full disk refused every batch, and a rolling restart with labels passed through 3 voters on 6 machines. Neither bought the loss of a rack |

The first five were rejected by reasoning, and not built.

**Votes.** A label has two seats, or one if two would be half. Without labels no seat is given up: the leader swaps one voter at a time
while that lowers a measure of crowding. Fixed target places would have moved votes at every join. From 8 to 90 machines the swaps always end
with at most three votes in a third and two in a quarter. When silent voters are demoted, a rack can have half of the remaining four. Going down to three would
restore that, but would put entries on two disks, and a pause is better than a loss. Racks of 5, 1 and 1 keep four voters for the same reason. They first had three,
and destroying the two lone disks then lost the whole cluster.

**Cost.** 16 local nodes on four shared cores, 20 x 180 x 280 cells, 200,000 rows, 30 iterations, three alternating runs. The machine was too busy for the times to mean much.

| | halo MB | copies MB | most flushed / mean | seconds |
|---|---|---|---|---|
| before | 34.5, 33.4, 35.0 | 101.0, 99.8, 99.9 | 1.07, 1.10, 1.09 | 8.0, 6.8, 7.4 |
| no labels | 35.1, 35.7, 34.6 | 99.9, 99.9, 99.9 | 1.10, 1.05, 1.07 | 8.4, 7.9, 4.9 |
| four racks | 38.6 (with a takeover), 34.5, 34.0 | 102.6, 99.7, 99.8 | 1.07, 1.06, 1.08 | 9.9, 8.0, 5.3 |
| racks of 10, 3 and 3 | 32.8 | 100.1 | 1.39 | 3.8 |

In plans of the stand-in for 400 nodes, halos and work are unchanged. The busiest disk goes from 1.148 of the mean to 1.150 with three racks, and 1.196 with no labels.

**What went wrong.** Nodes chose among a parcel's holders by id modulo 3, which relied on the ring being in the order of ids. They now use positions in the ring.
The new placements also gave old scenarios new histories, which showed two older faults. A holder that nobody could call was found slow before it was found cut off, and a replay
waited for it for ever. And a joining node was listed, for a few milliseconds, for a block that was still coded against a suspect one.
