# 126. The ageing run: how to compare a young cluster with an old one

Status: current

**The aim.** Over 2 million batches, 100,000 iterations, 1,000 forks and 5,000 departed members, a node's
memory, an iteration, a join and a restart should each grow by under 20% after the first tenth.
`PYTHONPATH=tests python -m ageing` runs this on five real nodes. The state counts the batches, and old ids
are resent in every cycle, so an id that counts twice fails the run. Figures here are from a 32-core Xeon VM
with a load average near 100.

**Times.** The first version timed one cluster early and late. In a run of 40,000 batches a join "grew" from
41 to 118 ms while the machine's load changed, which says nothing. Now a second cluster is stopped at the
first tenth, and the two are timed in turn.

**Memory.** One sample at the end of each tenth gave 20.9 MB for the median node at 200,000 batches and 27.9
MB at 400,000. A minute later it was 24.0 MB. A voter's log grows until its next snapshot, and the allocator
keeps freed pages for 30 s. The run now averages a sample from each cycle in the second half of a tenth.

**Live forks are not age.** In a separate test, 300 departures added nothing to a node's memory, but 600 idle
forks added 4.7 MB: 8 kB each on a voter. So 900 more live forks would add about 7 MB to a node of 21 MB, and
**miss the 20%**. By default the run therefore deletes its oldest forks, and keeps as many as it had at the
first tenth. `--keep-forks` keeps them all.

At `--scale 0.01` it runs to its end and fails: memory went from 6.5 to 12.5 MB, a join from 32 to 52 ms, a
restart from 0.75 to 0.89 s, and an iteration from 1.8 to 1.7 ms. The likely cause is that the logs, which
are bounded, are still empty after a first tenth of two cycles. A small scale only tests the run itself.

## Two whole runs

On an idle 8-core EPYC VM, in 17 minutes each. Each cell is the figure after the first tenth, and at the end.

| | e0c033b | with the store verified on several threads |
|---|---|---|
| the median node's memory, MB | 24.7, 28.6 | 25.6, 28.4 |
| the largest node's memory, MB | 32.3, 35.4 | 31.6, 36.9 |
| an iteration, ms | 1.02, 0.99 | 1.70, 1.70 |
| a join, ms | 14, 15 | 19, 18 |
| a restart, s | 0.89, **1.08** | 0.96, **1.20** |
| the largest of 1,000 nodes that restart together, MB | 81 | 81 |

**The restart misses the 20%, so this run fails, and `make soak` with it.** The growth is in opening the store. With
19 MB of records a node logged its start after 0.04 s, with 65 MB after 0.12 s, and with 143 MB after 0.2 s. Nearly all
of that is files of batch ids. Verifying them on several threads gained nothing with five nodes on one disk. The
remedy is to verify those files after joining, and to claim them then: see [222](222-verifying-archives-after-joining.md).
