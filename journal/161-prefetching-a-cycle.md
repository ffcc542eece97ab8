# 161. Plan from the first batches, and prefetch while the rest arrive

Status: current

**Problem.** On 357 one-core machines, ingest took 12.5 s and the first iteration 11 to 16 s more. Nothing
moved towards its block until `run` was called. Then the leader planned, blocks migrated, and every node
asked a third of the cluster for rows. The target for both parts together was 13 s. **It is not met:** the
simulator gives 16 to 21 s.

## The design

While a large cohort arrives for an idle run, the leader plans from the batches so far, scaled up to the
rows that it expects, and logs `Prefetch`. Nodes then create the next iteration's stage early. It gathers
state and rows as any stage does, and everything else waits until the iteration is open.

Exactly-once does not depend on any of this. A cohort's list of parcels only grows, each round of fetching
takes the next stretch of that list, and the last round is chosen after the iteration has started. With no
prefetching there is one round, as before.

| question | answer |
|---|---|
| how many rows will come? | as many as in the cycle before; in a first cycle, one for eight cells |
| what if the first batches are not typical? | the planner looks again at each 25% of growth, and usually keeps its plan |
| what bounds memory? | a quarter of the cluster's for all simulations, by priority; and a quarter of each node's for rows |
| a simulation that is never run? | prefetching stops after 60 s without a batch, and resumes only at twice the rows |
| small batches? | no prefetching unless the mean parcel has 256 KB; a round waits for answers of 16 KB |

We did not open the iteration early, though an open iteration already gathers halos. Too much reads "open"
as "due": the failure detector, the disk reservation and the status.

## Simulated: 400 machines, full size, first cycle

`stratus-scale --nodes 400 --seed N --cost client_ns=2`, on a working copy just before 78ec95b, with the
named constant changed. Seconds of ingest + first iteration:

| | seed 2 | seed 3 |
|---|---|---|
| no prefetching | 12.7 + 10.5 | 10.4 + 11.9 |
| **prefetching** | **14.2 + 6.4** | **12.1 + 5.8** |
| asking all holders at once | 14.6 + 5.9 | 12.2 + 6.6 |
| expecting four times as many rows | 13.5 + 6.6 | |
| expecting a quarter as many | 15.5 + 6.8 | |
| four batches in flight, not eight | 16.3 + 6.0 | |

On 0721f58, with faster steps and copies, the slower of two cycles on seed 4 took 12.9 + 3.4 s.

The guess at the number of rows matters little, since a plan shares out the calm and the storm separately.
Connecting to holders gradually is within the noise here. We keep it because real tunnels were slow to open
when many nodes began at once, which the simulator models only within each machine.

## Measured: 16 one-core VMs, real load

`python -m bench --hosts ... --size real-load --scenario calm --cycles 3`, one run each, answers checked.
The later rows also have other changes of the same day, and these machines are noisy.

| ingest + first iteration | cycle 1 | 2 | 3 |
|---|---|---|---|
| 0d2d0f4 | 3.3 + 4.0 | 3.0 + 3.0 | 3.5 + 2.9 |
| prefetching alone, under a profiler | 6.3 + 3.2 | 4.2 + 2.9 | |
| and [journal 162](162-the-cost-of-a-batch.md) | 4.8 + 3.5 | 3.9 + 1.8 | 3.0 + 2.0 |
| and the fixes below | 4.3 + 2.8 | 3.0 + 1.8 | 3.3 + 2.0 |

With 16 machines every core is busy with traffic during ingest, so there is little idle time to use.

## Wrong guesses

- **That routing would be free during ingest.** The clients share machines with nodes, and the slowest such
  machine sets the time. Its node's rows and blocks now compete with its client, which costs about 2 s.
- **That cold connections were the rest of that cost.** With free connections, ingest and the first iteration
  took 22.8 s in place of 24.4 (seed 1, earlier costs). That bounds what two-hop routing could gain, and it
  would send every row twice, so we did not build it.
- **That a threshold on each answer's size was enough.** A node with few blocks, or one block from a later
  plan, never reached it, and fetched everything at the start: up to 4.5 s late. Such a node now fetches at
  each 25% of growth.
- **That small batches would not mind.** With `--size stand-in --scenario small-batches` on the 16 VMs, 0721f58
  took 56.1 + 1.3 s and 0d2d0f4 took 47.3 + 2.8, in one run each. Other changes lie between the two, so
  prefetching may not be the cause; but it can gain little there, and such streams are no longer prefetched.
- **That the outlines were dense enough.** An eighth of them gave 76 samples a node, and the plan was made
  again several times. They now have four times the keys.

## What is left

In the simulator (seed 1) the median node has all its rows 0.2 s after `run`, and has stepped its blocks after
1.5 s. The slowest machine takes 6 s with its rows in hand. We think that it is busy receiving the first
iterations' copies, which are several times the usual size. Likewise 15 of the 16 clients finish within 13 s,
and the one on the slowest machine takes 17 s. A plan that changes late in ingest still makes the affected
nodes fetch their new blocks' rows from every holder, and every node gathers its state again.
