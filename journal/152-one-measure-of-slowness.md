# 152. One measure of slowness, in place of eight detectors

Status: current, and extended by 1502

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

A slow link stalled the run for about 20 s. We guessed that nobody was charged for what that node had to send. That was
a third of the truth: see [below](#why-slow-links-and-disks-were-found-late).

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

## Why slow links and disks were found late

The slow machine's trace (`--trace`), and its load in each interval, showed three causes.

1. **The simulated link was one queue.** A request of 100 bytes waited behind parcels, and answers whose calls had been
   cancelled were still carried: one request arrived 27 s after it was sent. The real link lets short messages overtake
   and withdraws cancelled ones. Now the simulated one does too, beyond 250 ms of buffers. This corrects the model, and
   gains nothing on real machines.
2. **Any busy resource on the other nodes excused a slow one.** A disk that was always busy was not found until the
   others had run out of work, 9 s after it could have been. Each resource is now compared with the same resource, as
   being stopped already was.
3. **Uploads were not measured.** A node that forwarded a client's batches over a slow link looked idle, so it was found
   late and came back with its link still full. An upload that is overdue, and that no peer has answered, now counts as
   time on the sender's link.

The cost of the first cycle with the fault, in percent, for seeds 1 to 6 of `stratus-scale --nodes 16 --scenario ...`:

| | slow link | slow disk |
|---|---|---|
| before (9c910f1) | 55, 80, 64 | 24, 21, 1 |
| the corrected link | 34, 42, 43, 49, 57, 51 | 21, 22, 5, 4, -2, 16 |
| and each resource against itself | 38, 51, 37 | 7, 6, -7 |
| **and late uploads** | 35, 14, -3, 24, -3, 3 | 7, 6, -7, 5, -5, 5 |
| or else all the time in which uploads to two peers are open | 12, 14, -1 | |
| that, and a link's cost that rises at once | 26, 17, -2 | |

A cost below zero means that the calm cycle, which is the first, was still learning speeds. The fifth row did better on
one seed, but a node that takes a stream of small batches would always look busy, so we did not keep it. A cost that
rises at once also raises the median node's, which then excuses the slow one. **The slow link still misses 15% on two
seeds of six.** A slow node costs 9, 2 and 0% (before: 5, 5, -4), and a long pause 15, 11 and 0% (17, 8, -1). None of
this was run on separate machines. The answers that a node sends are still not timed, so a link that is slow only
outwards is found only by its uploads.

**The price is more verdicts on a calm cluster.** In four cycles on 64 recorded machines (seeds 1 and 2) there were six,
where there had been one. Four fell on the node that joined last. Two of those came while the state was loaded, when its
disk was always busy with work that the median node did in a tenth of the time, so they may be deserved. We did not
explain the others. The corrected link alone gave two in two cycles, both on that node. The mean cycle was 36.9 s,
against 37.2 s. The first cycle of the 400-node day took 57 s, and one node besides the throttled one was found slow.

## Tests

Each `tests/planted/health-*.patch` turns off one rule, and a unit test catches it. Late uploads are tested at full size,
in `crates/simulator/tests/scale.rs`.
