# Probes are part of the commit

Status: current

## The problem

An acoustic shot ran for 39 s, and reading its line of receivers back from the commits took 232 s. Most commits are not on
disk, so each was computed again. And a commit that has expired cannot be read at all.

## The options

These were compared on paper.

| option | why not |
|---|---|
| statistics, one for each receiver | A model is limited in their number, they are fixed when it is compiled, and they stay in the ledger for the whole retention |
| a file that each node appends to | It needs its own rule for durability, and for a block that moves or is computed twice |
| values in the receipt's summary | The summary is in each record's label, and a replay must reproduce it. A probe that is added later would change old summaries |
| **samples beside the receipt, and readings in the commit's entry** | chosen |

## The design

A position can lie between eight blocks, so no node can interpolate alone without another halo exchange. Each runner reports
the cells that it has, and the leader interpolates. The key of a sample names its reading and its corner, and not its block, so
a change of plan needs no care. The leader commits only when it has every sample.

The runner reads the samples from its stored block, and not from the step's output. The block may have been computed before a
restart or by another node, and then there is no step.

The readings are in the commit's entry, so they are exactly as durable as the commit. They are sealed into a fourth LSM table
every 100 commits or 1 MiB. I first meant to put them into the commit's record, but that stays in the ledger until the commit
expires, which is never with `retention=None`.

Pages of a segment cover equal ranges of keys, which assumes rows of similar size. A large probe that is added after a million
commits would break that, and give one page of gigabytes. So segments are merged only if their rows have the same size.

## The cost

Four nodes on four cores of one machine, a grid of 256 by 256, and 1,000 iterations. The positions lie between cells.

| positions | run | reading them all |
|---|---|---|
| 0 | 3.7 s | |
| 100 | 3.9 s | 0.3 s |
| 30,100, with the leader's samples in a B-tree | 39.5 s | 2.4 s |
| 30,100, with them in an array | 13.7 s | 2.0 s |

Every node receives every reading with the log, and the leader interpolates on its own thread. That is why a simulation is
limited to 32,768 values a commit. For more, use `keep_every`.

## What is left out

A probe cannot be removed or changed, which keeps a commit's readings a plain list with no index.
