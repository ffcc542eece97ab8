# 152. One measure of slowness, in place of eight detectors

**Problem.** Each slow-node fault had been given a detector of its own: eight files and 1,381 lines. Nine of their rules
could be turned off together without failing a test. On 357 machines they made 215 speed revisions and 64 plans, and the
mean node still worked for only 34 s of 102. They followed a change only if it exceeded 35%, and most machines differed
by less. A new leader, or a restart, forgot all that had been learned.

## The design

`coordinator/health` has a failure detector, one measure, one transition table and 15 settings.

- **The measure** is the time for which a node's busiest resource was busy, against the time that the median node would
  need for the same work. The resources are the processor, the disk, the link, and being stopped.
- **Stragglers** come from a cumulative sum of that measure, over intervals of 0.3 s.
- **Speeds** are its running mean, over periods of 3 s. They are in the ledger ([journal 153](153-learning-speeds.md)).

| before | now |
|---|---|
| stutter, stalled flush, collapse, write-off | the cumulative sum |
| four guards against "everybody is slow" | a node must stand out from the median; beyond a sixteenth of the cluster, evidence must last 10 s longer |
| scattered link failures are congestion | the same limit |
| the usual delay, and delays that two nodes came back from | the second alone |
| a correction for each node's mix of cells and observations | the planner's fitted ratio, and the median of two opinions |
| a pause in comparisons after each takeover | nothing: work is counted where it is done |

**Not built: the delay from a block's inputs to its receipt.** That was the first candidate. It grows with the node's
queue, so it does not say what share would be right, and a node whose copies arrive slowly has no late block of its
own. Busy time is the same signal with the queueing taken out.

## Figures

[Simulated](140-the-full-size-simulator.md), 16 nodes: `stratus-scale --nodes 16 --scenario ... --cycles 2`. Each cell is
the cost of the first cycle with the fault, over the calm cycle before it, for seeds 1 and 2. Both columns are 557741a
with only this code changed. The new column's calm cycles are 1 to 6% shorter as well.

| | eight detectors | one measure |
|---|---|---|
| a node at a tenth of its speed | 16, 14% | 15, 11% |
| a disk at 5 MiB/s | 29, 17% | 12, 5% |
| a link at 60 Mbit/s | 177, 113% | 102, 84% |
| the busiest node paused for 60 s | 13, 11% | 13, 5% |

The final code (5c9d148), with senders that hedge, cost 17 and 18% for the slow disk and 70 and 87% for the slow link.
So both miss the aim of 15% in their first cycle. The disk's second cycles cost 1 and 11%, and the link's 70 and 63%.

**A slow link is still found late,** after stalls of about 20 s. A node times only the answers that it receives, once
they are whole. Our guess is that the others were waiting for what that node had to send, which nobody charges to it.

On 16 one-core VMs: `python -m bench --hosts ... --size real-load --scenario slow-node`, or `long-pause`. Each row is
one run of a calm cycle and then one with the fault, and its single iterations passed their checks.

| code | fault | calm, s | with the fault, s | mean node waits in the calm cycle, s |
|---|---|---|---|---|
| eight detectors (557741a) | slow node | 38.1 | 38.6 | 11.7 |
| eight detectors (557741a) | long pause | 37.8 | 36.0 | 10.9 |
| one measure (557741a and its first fixes) | slow node | 32.4 | 33.5 | 6.2 |
| one measure (e7933e9, an earlier tree) | slow node | 39.0 | 38.7 | 8.1 |
| one measure (e7933e9, an earlier tree) | long pause | 38.3 | 35.9 | 9.8 |

The slow node cost 3%, and the pause made one iteration of 1.75 s, where the median is 0.58 s. But a second cycle is
usually the faster one, so these comparisons understate the faults. No healthy node was declared late. A slow disk and
a slow link were not run on separate machines.

**How well the simulator predicted this.** For the calm cycle it gave 32 to 33 s before and 30 to 33 s after, against
38 s and 32 s. For the slow node it gave 11 to 16% with either design, against 1 and 3%.

## What went wrong on the way

- **The simulator hid the measure.** Its messages and records are nearly empty, so nodes saw no bytes, and the old code
  declared 3 to 15 nodes late in each run. It now tells them the full sizes (8e2462f). Every figure here is later.
- **A throttled node hid behind ingest** for 8 s, and that cycle cost 77%. It was stopped for 83% of the time, but the
  others were busy for over a third. Being stopped is now compared only with being stopped.
- **Loading made five stragglers of 64,** on the machines that also ran the clients. Outside a run, being busy now counts
  for a third. None was found after that.
- **Connecting looked like a slow link.** On 1,000 simulated nodes, 31 were quarantined in the first iteration. The first
  answer from a peer is no longer timed. That run was not repeated.
- **A disk with a long latency is always busy,** whatever its share, so a speed that had fallen never rose. While the
  median node is saturated, low speeds now rise by 12% a period.
- **A slow link was tried again too soon.** Each try stalled the run for 6 s to gain a twentieth of a share, so the
  backoff is fourfold, not double.

## Tests

Each `tests/planted/health-*.patch` turns off one rule, and a unit test catches it. Three rules have no test of their
own: no speeds are learned where shares are thin, a period starts only at a commit, and a silent node keeps its place
in the plan for three timeouts.
