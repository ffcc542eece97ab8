# 6. Send the second copy, or have its holder compute it again?

Status: current

**Problem.** A commit needs every block on two disks. On separate machines the copies were 70% of
all bytes between nodes, and a node's arithmetic took a quarter of the cycle. A step is a pure
function, so the holder could take it too and be sent nothing. We expected that to win for calm
blocks, which are 98% of the cells and under a fifth of the observations.

**Options.** Commit 74ba733 has them all in one program, and the next commit removes them.

- *Send*: the holder asks the runner for the coded record.
- *Recompute*: both nodes take the step. Each fetches the block's observations and halo.
- *Calm only*: the holder recomputes a block if the planner expects its observations to cost less
  than three times its cells, and asks for the others.

The planner saw both nodes' costs, but still placed copies to even out bytes. Even so, the busiest
node's arithmetic was at most 1.15 times the mean, except on the slow link.

## How this entry and the next two were measured

```sh
git checkout 74ba733
STRATUS_VARIANT=recompute-calm make bench ARGS="--nodes 16 --limit skip --seed 1"
```

The variants are `main`, `recompute`, `recompute-calm`, `raw`, `scatter-dense` and `scatter-packed`.

- **One box**: an idle 32-core EPYC VM, stand-in size. Where there are two figures they are seeds 1
  and 2; bytes are from seed 1. The same seed gave 8.8 and 8.6 s on two such VMs.
- **Seven machines**: the same seven one-core EPYC VMs for every variant, real load, seed 1, **one
  run each**. Their own link carries about 75 MB/s a machine and uses the node's core.
- **Slow link**: those machines capped at 100 Mbit/s, and only the first 15 iterations
  (`ITERATIONS` in `bench/job.py`, and the check's sample moved to match). Early differences are the
  largest, so these runs flatter whatever sends no copies.

Every answer was right: the whole state on 200 nodes, and windows elsewhere. Read differences of
under 10% as ties.

## Figures

| cycle, s | send | calm only | recompute |
|---|---|---|---|
| one box, 16 nodes | **8.8, 8.0** | 10.1, 9.9 | 13.6, 13.9 |
| one box, 200 nodes | **18.9, 20.7** | 22.9, 23.7 | 32.4 |
| seven machines | **59.1** | 65.4 | 75.1 |
| slow link, 15 iterations | 226 | **142** | not run |

| seven machines | send | calm only | recompute |
|---|---|---|---|
| copies, GB | 7.98 | 1.37 | 0.89 |
| halos, GB | 2.31 | 7.81 | 7.98 |
| migrated blocks and observations, GB | 1.08 | 2.05 | 1.76 |
| **all of these** | 11.4 | 11.2 | 10.6 |
| mean node's steps, s | 15.7 | 23.2 | 29.3 |
| median iteration, s | 0.98 | 1.12 | 1.28 |
| peak memory, GB | 0.87 | 1.35 | 1.33 |

| one box: copies + halos, GB | send | calm only | recompute |
|---|---|---|---|
| 16 nodes | 4.0 + 2.0 | 0.9 + 5.4 | 0.7 + 6.0 |
| 200 nodes | 4.1 + 8.5 | 0.9 + 18.3 | 0.7 + 19.9 |

(The copies that remain under *recompute* are of parcels and anchors.)

## The guess was wrong: over a cycle, recomputing saves no bytes

A copy is a difference, a quarter of the raw block ([7](007-raw-or-differences.md)). A halo is raw,
and a holder's halo is much larger than a runner's: a runner's blocks lie together and supply each
other, while its copies are spread over several partners so that a takeover is shared. Halos more
than tripled, which used up all that the copies saved, and the arithmetic came on top. A holder also
keeps decoded cells and not just records, which took a node past 1 GiB.

## Where it won

| slow link, 15 iterations | send | calm only |
|---|---|---|
| ingest; first iteration; median iteration, s | 26; 62; 7.8 | 30; 41; 3.8 |
| copies; halos; migrated; observations, GB | 5.33; 1.10; 1.02; 1.03 | 0.94; 2.34; 1.45; 0.61 |
| time that those bytes need, if spread evenly, s | 97 | 61 |
| nodes declared late | 13 | 4 |

Some of this win is real, since early differences are large. But no node had failed, and each of
those verdicts (*silent* or *cut off*) moved blocks over the link that was already full. Scattering,
which sends the same copies, had five verdicts and took 137 s ([8](008-gather-or-scatter.md)). So
one run cannot say how much of the 226 s belongs to sending, and how much to bad luck.

## Decision

Send. It is faster by 10% or more everywhere but on the slowest link, and needs two thirds of the
memory. What we give up is that two computations of each block would catch a faulty processor.

For links of 100 Mbit/s, first stop a full link from looking like a failed node, and then measure
again over whole cycles. Recomputing would have a better case if halos were coded too, or if each
holder's copies lay together.
