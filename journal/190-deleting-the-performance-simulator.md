# 190. Delete the performance simulator, and the one-off tools

Status: current

**Problem.** The [performance simulator](140-the-full-size-simulator.md) ran the real protocol with modelled costs, to
choose between designs for 400 machines. Real runs then contradicted it three times.

| prediction | real machines |
|---|---|
| 26 s for 49 iterations on 270 machines | 46 s ([187](187-270-machines.md)) |
| 16.7 s for their ingest | 8.9 s |
| backup steps gain | they lost ([165](165-backup-steps.md)) |
| batched copies, delayed writes and better backup steps gain nothing in a first cycle on 400 | they gained 23% on 16 machines |

It also had hooks in 21 files of product code: a `Scale` in every simulation's definition, a thread-local count of
operations, and a count of omitted bytes in two events and in every response.

**Options.**

- *Fit it again.* Its errors have opposite signs, so they are in the model and not in one constant. A lone message
  costs 0.6 to 0.8 ms where it assumed 0.2 ms, and it models neither page faults nor the processor time of a flush. Each
  change to the kernel or the codec would need another fit, from the same real runs that it was meant to save.
- *Delete it.* A run at real load on 16 to 24 one-core machines takes two minutes, and gives each node the load that it has
  on 400. Only the leader's load does not show there, and 1,000 nodes on one machine show that.

**Choice.** Delete it, with its hooks: 1,900 lines. Commit d9cb716 is the last that has it, as `crates/perfsim`.
What is lost is its bounds on simulated time under six faults. `make bench` times those faults on real nodes, and the fault
simulator's scenarios check that each is detected. One scenario used the count of operations, and now reads the metric
`decoded_records_total`.

**One-off tools.** The Cargo examples `compare` (planner), `cost` (rpc) and `decode` (http) were each written for one entry
of this journal, and nothing ran them since. The same commit is the last that has them.
