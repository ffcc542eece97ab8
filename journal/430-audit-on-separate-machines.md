# 430. The audit on separate machines, and of the features of 0.2

Status: current

Somebody who wrote none of the code did this. Until now the audit had run only on one machine, with a proxy in place of a network.
Its load also used none of the features that came after [315](315-last-audit-and-review.md).

## What the new features promise, and what checks it

| promise | checked by |
|---|---|
| An assignment or a booked batch begins where its acknowledgment says, counts once, and changes no commit | the scenario `experiments` |
| Dropped rows keep their row numbers. Missing values, vectors, stages and substeps have the reference's bits | the same, and staged models |
| Global sums, random numbers and seeds are the same on any cluster, in a replay, in a cone and in a fork | `experiments` |
| A stop rule ends the run at the first commit that meets it, and the next batch joins the iteration after | `experiments` |
| Probes' readings are part of their commit. Diagnostics are those of the reference, also for an old iteration | `experiments` |
| `keep_every` keeps commits readable and forkable, and a series equals its commits | `experiments` |
| `Sum()` equals `math.fsum`. Times select the documented commits | staged |
| The cycling service sets aside an unreadable file, goes on, and tries every export again | staged |
| `declare-lost` works once, and only at a waiting voter | read only |
| Changed readers | not checked here |

In `experiments`, three scientists make random calls through the Python client, beside the usual load. Their model's every cell depends on
its neighbours, on the last global sum and on random numbers, so any wrong input changes the next digest. The checker derives each
fork's inputs from the documented rules, and repeats the calls with `stratus.reference`. We did not write separate arithmetic
for this model. So the scenario checks the cluster against one process, and the staged models below check one process against plain Python.

## On separate machines

Ten virtual machines with one core each ran the nodes, over HTTPS. Each client had a machine of its own, and ran
`python -m audit --urls ... --ca ca.pem --token-file token --duration-s 290` (300 in the first run).

| commit | clients | requests | batches | faults | checks | violations by the cluster |
|---|---|---|---|---|---|---|
| 5db7ec0 | 1 of `storm` | 18,724 | 2,422 | 13 | 51,582 | 0 |
| 5db7ec0, the same cluster | 3 of `experiments`, 1 of `families` | 91,050 | 11,456 | 11 | 242,358 | 0 |
| a4d9674, with the first fix below | 3 of `experiments` | 67,948 | 9,204 | 12 | 203,406 | 0 |

Every run had a partition, a one-way cut, a power loss on two machines and on all ten, a paused leader, two disks emptied at once, a disk
restored from an old copy, and a change of port. The third also had a lossy link and a slow disk. Power losses dropped unflushed writes.
In the third run the nodes rebuilt lost blocks 50 times, and restarted a run from another commit 35 times.

With `--urls` the record has no faults, so the checks that need them do not run. We added two partitions to the first record by hand: none of the
25 requests to a minority was answered. A stale answer from a returning node still fails the other checks. IP addresses did not change.

**The second run reported one violation, and our model was at fault.** It amplified short waves by 1.08 in each substep, and a sum overflowed
in iteration 157. The reference fails in the same iteration. The model's damping is now 0.8, where it was 0.9.

## On one machine, with four cores

| commit | `make audit ARGS="--scenario experiments ..."` | requests | faults | checks of the new features | violations |
|---|---|---|---|---|---|
| as the third run | `--seed 430 --duration-s 330` | 49,440 | 26 | 7,305 | 0 |
| a970e4c | `--seed 431 --nodes 3 --duration-s 240` | 31,894 | 16 | 6,099 | 0 |
| a970e4c | `--seed 432 --nodes 7 --duration-s 240 --faults`, with nine faults of disks, drains, restores and leaders | 37,453 | 17 | 3,479 | 0 |

## What reading and staging found

| defect | fix |
|---|---|
| The last share of an assignment got a conflict, though the assignment was accepted, if its first and last pieces lay in opposite corners. Their hull was taken for the whole grid. Plain HTTP can send such a share | compare the corners. It has a scenario and a planted bug |
| A Parquet file whose name is not UTF-8, or whose column name is damaged, ended the cycling service at every start. Of 300 files with three random bytes changed, two did so | the file is set aside |
| So did a rejected file with a name of over 248 bytes, which left no room for `.reason` | the name is shortened |
| An export that kept failing held up all later exports. A restore can cause this, since it uses iteration numbers again | each export is tried |
| A share that is sent again after its assignment is complete is acknowledged, whatever its values | documented. The ledger has only the whole assignment's fingerprint |
| Diagnostics expire with the retention, even if the commit before them is tagged | documented |

One defect remains. The ledger has one `stopped_at` for each simulation. If a second caller starts a run with a rule before the first caller has
polled, the first misses its stop: it returns a later commit, or raises `CancelledError`. We found this by reading, and did not stage it.

These found nothing:

- 38 models with stages, up to 5 substeps, halos wider than a periodic axis, grids from 1 x 1 to 2 x 30,000, crowds, assignments, probes and
  diagnostics. The cluster equalled the reference, and on the small grids also plain Python.
- Exact sums of 400,000 cancelling values from 1e-323 to 1e302, nine tenths of them in one cell, equalled `math.fsum`.
- A probe of 32,767 values that was added to 99 commits of unsealed readings did not stall the run.

Our wrong guesses: that prefetching could ask for the statistics of a commit that does not exist (it needs a run with nothing open); that a
lagging node could give an old `stopped_at` or old diagnostics (both routes sync); and that a commit could wait for ever for the samples of a
lost runner (the next runner reads them from its copy).

## A changed checker

22528c0 leaves `lifetime`, `is_assignment` and `dropped` out of the Python client's acknowledgments, but only at their defaults. Any other value
still differs from the HTTP response, so the check is as strict as before.
