# 165. Let either holder run a block

Status: superseded by [1760](1760-where-a-forecast-day-waits.md)

**Problem.** Every node keeps the pace of the slowest. On 357 machines the mean node waited for over half
of a cycle, and on 16 a different node paused in every iteration cost 91%. A takeover by the leader
costs two or three iterations ([4](004-when-to-take-over.md)), so it cannot help with either. FlexRR (Harlap
et al., 2016) moves work between neighbours with no central decision, and a block's second holder
already has its state.

## The design: a race, not a transfer

We first drew a token that the two holders pass between them. It needs epochs, a way to take it from a
silent owner, and a message to every neighbour. A race needs none of them. The runner keeps its step in
its queue, and the second holder computes the same step. The winner sends its record, and the other drops
its job. The receipts are the usual two, so safety needed no new rule, and every message may be lost.

| cost of a takeover | here |
|---|---|
| the chain starts again with a whole block | both holders have the chain, and either extends it |
| observations are fetched | once, and kept while they are used |
| the chain is decoded | once, and kept while the block is taken again within a few iterations |

Two things can start such a backup step. Commit 1473e19 has both.

- **An offer.** An idle node asks the runners whose records it waits for. Each offers the last of its
  queued steps that is dense in observations. Those blocks are half of the arithmetic and 2% of the cells,
  so they cost little to decode. Neighbours still ask the runner for halos.
- **A suspicion.** A runner that does not answer is suspected. Its second holders take all its steps, and
  its neighbours ask them for halos. While suspicions recur, copies are decoded as they arrive. Nothing
  commits until the runner wakes, but the open iterations are computed.

Simulated figures are from `stratus-scale --nodes N --scenario S`, as the mean of two to four seeds. Real
ones are from 16 one-core AMD EPYC VMs, one run each: `python -m bench --hosts ... --size real-load
--scenario S`. Single iterations were checked in every run; the window through the first cycle was not.
Other parts changed between the tables, so compare only within a row.

## Suspicions: a gain in the simulator, and a loss on real machines

Seconds for a cycle of `rotating-pause`, with the calm cycle before it in brackets.

| version | simulated, without | simulated, with | real, without | real, with |
|---|---|---|---|---|
| timeout 100 ms; one suspicion starts the decoding | 87 (51) | 69 (47) | 82 (44) | 67 (**55**) |
| order-4 codec; 250 ms, and longer after each pause | | | 78 (41) | 81 (42) |
| the same, with no offers and no decoding ahead | | | 78 (41) | 84 (46) |
| new health code; 250 ms (1473e19) | 82 (44) | 72 (42) | | |
| the same, 100 ms and no offers | | | 71 (43) | 83 (42) |
| the same, 100 ms | | | 71 (43) | 94 (46) |

The first simulated row has the leader's speeds, corrections and verdicts switched off.

**The one real gain came with a slower calm cycle.** A probe can wait over 100 ms behind the first
iteration's traffic. In the calm cycle that iteration took 6.6 and 12.6 s in place of 4, and nodes decoded
copies for 3 to 5 s each and peaked at 1.30 GB in place of 0.57. So the pauses probably met holders that were
already warm. Counting any answer as a sign of life, and having each neighbour confirm a suspicion, with a
timeout of 250 ms, cured the calm cycle, and the gain was gone. We did not run the later versions with every copy always decoded: five past
states of every copy are another 400 MB, and an order-4 node already peaks at 0.8 GB.

**The simulator was wrong about decoding.** It gave a node 3.3 s of other jobs in that cycle, mostly decoding,
and the machines took 6.5 to 9.3 s. It does not model memory either, and a node peaked at 1.5 to 2.1 GB in place of 1.2.
Its baseline was right within 16%, but it predicted a gain of 13% where there was a loss of 4 to 33%.

For one long pause the simulator gave 46.0 s for the last 49 iterations, with copies always decoded or not,
against 49.9 s; its calm cycle gained as much, from offers. Only the leader can add the third holder that
lets commits resume. Suspicions were removed in commit 67dbd21.

These did not help in the simulator: a window of nine in place of five (70 against 69 s), a timeout of 50 ms
(69 s), and probing while busy (82 against 74 s, on an earlier version).

## Offers

Simulated seconds for the last 49 iterations of the slower of two calm cycles.

| nodes | costs | no offers | from any runner | from one busy for two iterations | of any block |
|---|---|---|---|---|---|
| 16 | old kernel and codec, a fixed plan | 45.3 | 40.1 | | 45.6 |
| 48 | old kernel and codec | 42.5 | 39.1 | | |
| 16 | present | 23.2 | 22.2 | 21.8 | |

Offering calm blocks lost all of the gain: the mean node then waited for only 11% of the time, but it spent
the rest on decoding and on twice the halos. So less waiting is no proof of a gain.

On real machines, offers from any runner gained nothing (41.9 against 40.8 s, with 8% more processor
time). Every node has a queue just after its halos arrive, so idle nodes also helped those that nobody
waited for. We keep **offers from a runner that has had no idle moment for two iterations**. These are calm
cycles on the same machines and seed, in runs of three, on a build that still had suspicions.

| real, 16 machines | no offers | offers |
|---|---|---|
| cycles, s | 43.9, 35.8, 39.1 | 38.4, 35.1, 36.0; 38.3, 36.2 |
| the last 49 iterations, mean, s | 33.7 | 31.0 |
| the mean node's share of time in waiting | 22 to 31% | 13 to 18% |
| the nodes' processor time, mean, s | 313 | 323 |
| observations fetched, mean, GB | 0.81 | 1.20 |
| largest node's peak memory, GB | 0.99 | 0.98 |

The simulator predicted 6% for those iterations, and the machines gave 8%. That is no more than cycles differ
among themselves, but the gain is largest where the plan is worst: in a first cycle, before speeds are known.

## What is still missed

- **Pauses.** Another node paused in every iteration costs 66% with no backup steps, against a target of 50%.
  Neither it, one long pause nor a node at a tenth of its speed was run with offers alone. A node at a tenth
  cannot even receive its copies in time, so it remains the leader's case.
- **400 machines.** In one simulated pair of two cycles, with suspicions still in, the mean node waited for 39% of
  the slower cycle's later iterations in place of 47%; the target is 25%. The cycles took 67 and 57 s, against
  58 and 63 s. One first iteration took 15 s, and we did not find why. Offers were not run on that many machines.
- **Models with few observations** get no offers. Measured step times would serve them, if a cell is costly.
