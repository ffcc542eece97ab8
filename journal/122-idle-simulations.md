# 122. Idle simulations cost nothing for each entry

Status: current

## The problem

Forty users with 25 old experiments each leave 1,000 idle simulations. Beside them a tiny iteration took 9.1 ms
instead of 0.7 ms, and a node with no part in it spent 2.35 ms instead of 0.31 ms (a busy 32-core Xeon VM).

After each entry, every node settled every simulation, and finding one simulation's runs read all the runs. That
was the quadratic part. We then found ten linear ones: the leader's decisions, priorities, budgets, speeds,
outlines and replays, and each node's duties, kernels, memory and repairs. A status request also carried every
block of every simulation.

## Options

| option | for | against |
|---|---|---|
| end a simulation's run when it is idle | fewer runs | the loops over simulations and checkpoints remain, and taking a head back after a loss needs the run |
| read from each command which simulation it names | no new state | a command that is added later, or that touches two, is silently missed |
| **tables that record their own changes** | the compiler allows no unrecorded change | three small indexes in the ledger |

Only the last was built. `Simulations` and `Runs` read as maps, and their few ways of changing note the
simulation. Settling looks at those, and at the *active* ones: with iterations due, or waiting for copies.

Periodic tasks use a `Worklist`: what is active, what has changed since their last look, and what they asked to
keep. Any change to a member gives them everything once, since it can affect any checkpoint. We first meant to
define "idle" as "lacks no copies" inside the ledger. But then each of a thousand joins would have read every
block on every node while applying an entry; a task that pauses between looks does it a few times.

## What was not obvious

- A fork's first commit is stored under its parent's id. Dropping checkpoints for one simulation at a time
  therefore needs an index of the forks that keep each, and must come after all are settled: one entry can create
  a fork and end the parent's lease.
- A fork's run held its checkpoint's plan. In memory the two share it, but a snapshot wrote it once for each fork,
  and a restored replica kept them all. A run now has no plan of its own until it opens an iteration.

The simulator now checks the shortcut against a full scan after every entry.

## Result

| idle simulations | an iteration | a bystander's processor |
|---|---|---|
| 0 | 3.0 ms | 0.43 ms |
| 1,000 | 2.8 ms | 0.46 ms |

The machine was busier than in the first measurement, so compare only within the table.

## What still grows with them

Stored data, as it should: the passes over a node's records and over the kept parcels, which pause in proportion
to their length. Deleting a simulation, and expiring an anchor that frees batches, read all the simulations once.
