# 133. Start an iteration only when a block is ready for it

Status: current, and extended by 340

**Problem.** An observation must be in the first iteration that starts after its acknowledgment. The leader
opened up to six iterations at once, and opening an iteration fixed its batches. With iterations of 0.5 s
on a one-cell grid, a batch that was acknowledged at commit 3 missed several iterations that had not begun.

## Options

| option | cost | outcome |
|---|---|---|
| Open one iteration at a time | computing no longer overlaps the flush and the commit | not built: that overlap is why the window exists |
| Hold the acknowledgment until the open iterations have started | none for a run; an acknowledgment waits for up to six iterations, or for ever if the run is stuck | not built: it meets the wording, but the observation is used no sooner |
| Ask every node what it has started, and take back the rest | two round trips to all nodes for each batch | not built: one silent node defeats it |
| **Separate placing from starting** | one more report and entry for each iteration | chosen |

*Opening* an iteration now only places its blocks, so nodes ask for halos ahead as before. A node that has
all the state for some block reports that it is ready, and the leader logs `StartIterations`, which fixes
the batches. A commit of iteration k also starts k+1, so progress never depends on such a report. Only the
node that is furthest ahead waits for this entry, and that node is not the one that sets the pace.

Very short iterations would wait longer for the log than they compute. So the leader also starts as many
further iterations as fit in one round trip of the log, going by the busiest node's processor time in the
last commit, scaled up if there are now more observations. For the main job that number is zero.

## What it costs

534d466 against c65787a, four runs each, alternating, on an idle 32-core EPYC VM, every answer checked in
windows: `make bench ARGS="--nodes N --size S --limit skip --check windows"`. Seconds a cycle:

| nodes, size | before | after |
|---|---|---|
| 16, stand-in | 5.5, 5.7, 6.0, 6.1 | 5.2, 5.3, 5.4, 6.9 |
| 400, stand-in | 11.8, 12.2, 12.4, 14.1 | 11.6, 12.0, 12.2, 12.7 |
| 3, tiny | 0.20, 0.21, 0.21, 0.24 | 0.24, 0.24, 0.26, 0.26 |

The main job shows no cost beyond the noise. Iterations of 3 ms become 0.9 ms longer.

## What it uncovered

The scenario in which disks fill with open iterations began to fail. The new timing let one more commit
through before the disks filled, and that commit was the end of a chain of three differences. The chain took
the room that the next iteration needed, and only a later commit would have released it. The old timing had
merely avoided this. A node whose write has failed now rewrites the end of each chain as a whole block
(`compaction.rs`), and the scenario passes unchanged.
