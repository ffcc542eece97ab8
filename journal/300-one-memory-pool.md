# One memory pool, and admission of runs

Status: current, and extended by 1561

## The problem

`--memory` bounded only the cache. Seven limits in five files added up to 1.7 times its value, HTTP
took a fixed 1 GiB more, and nothing counted kernels, their workspaces, sorted observations or the
totals that are cached with them. On three nodes with `--memory 256MiB`:

- 60 idle forks kept 600 MB on each node.
- A sweep of 70 forks, or 40 million observations, passed twice the limit. Under an out-of-memory killer
  the restarted nodes took up the same work and died again.
- A step that found the budget for large steps taken failed. Two such failures marked its simulation as
  failed, even in a replay of another user's finished simulation.

## The design

Each node has one `MemoryPool` (`crates/protocol/src/memory.rs`), of three quarters of `--memory`. Holders
keep reservations in it. It has no callbacks and frees nothing: each holder reads the pool and acts on its
own values. So the protocol stays deterministic, and the simulator runs the same code.

Memory is of three kinds, and each has one remedy.

| kind | remedy | where |
|---|---|---|
| can be fetched or computed again | evict, lowest priority first | `storage/cache.rs`, `worker/eviction.rs` |
| belongs to one request or step | wait | `Context::admit`, `crates/node/src/scheduler/memory.rs` |
| belongs to a run | the leader admits the run or does not | `coordinator/admission.rs` |

## Options that were rejected

These were rejected by argument, and were not built.

- **Each node makes a run wait for its reservation.** Node A admits run 1 and node B admits run 2, and
  each waits for the other's halo. A run needs all its nodes at once, which is gang scheduling, so one
  place has to decide.
- **The leader admits from the nodes' reports.** Reports lag by an iteration, and a cycle's rows arrive in
  one. An estimate from the ledger is known before anything is fetched, and also serves to refuse a batch.
- **A step blocks until its workspace fits.** An ordered model's workspace grows as it runs, so two steps
  can wait for each other. A blocked step would also hold a core. A postponed step frees everything, and
  the retry that already existed starts it again. One remembered claim keeps it from starving.
- **First come, first served, until a run ends.** `run(until=10**6)` would then block a reader's replay for
  days. Runs take turns of 20 s instead.
- **The forecast waits for lower runs to commit.** One slow step would delay it without bound. The leader
  restarts those runs, as `cancel` does.
- **Refuse `run`, and accept every batch.** A batch cannot be taken back, so the simulation could never run
  again. The batch that would not fit is refused.
- **Count the ledger and every buffer.** A thread reads the resident size instead. Close to the limit it
  releases the allocator's free pages, and charges the pool with whatever has no reservation. Releasing
  them always would bring back the page faults that keeping them for 30 s avoids.

## Measurements

Three nodes of one thread on one machine. The figure is the highest `RssAnon` of any node, sampled every
10 ms, with `--memory 256MiB`. The command is `pytest -s tests/cluster/test_memory.py`.

| case | before | with the pool |
|---|---|---|
| 40 idle forks | 512 MiB | 225 MiB |
| a sweep of 50 forks of 16 MB | 839 MiB | 242 MiB |
| batches of a million rows | all are accepted | the sixth is refused; 239 MiB while five run |
| three users' steps of 120 MiB | not measured | 173 MiB |

Free pages were first released within a sixteenth of the limit. A sweep of 70 forks then reached exactly
256 MiB, because a node allocates more than 16 MiB between two measurements. The margin is now at least 40 MiB.

That did not remove the overshoot. A later run, of a sweep of 70 forks and then batches of a million rows,
peaked at 311 MiB, which is 1.21 times the limit. Blocks do not divide evenly and forks share a plan, so one node had a block more of
every run. Admission now allows for that, and the sweep then peaked at 262 and 269 MiB.

One cycle of the storm ran at full size's load for each node (806 MB of state and 7.5 million observations),
on three nodes that each had the default `--memory` of an 8 GiB machine, 6.87 GB. The answer was right, and
the peak was 6.23 GB. The nodes shared four busy cores, so the time says nothing. A node held:

| use | MiB |
|---|---|
| states | 860 to 2,330 |
| cache | 1,580 to 3,040 |
| observations | 376, and 676 later in the cycle |
| fixed totals | 201 |
| halos | 113 |

## What is not bounded

Journals [690](bugs/690-idle-workspaces.md) to [699](bugs/699-wide-halos.md) end the first of these, and admission now knows a step's workspace.

- Admission compares sums over the cluster. A node that is much smaller than the others, or a plan that
  gives one node most of the rows, can pass its limit.
- Admission does not know a step's workspace. One large step may always run, beside the admitted runs.

[Journal 372](372-helpers-and-the-ledger-in-the-pool.md) adds helper processes, the ledger, and the refusal of steps that can never fit.
