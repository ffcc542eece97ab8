# 372. Helper processes and the ledger in the memory pool

Status: current

**Problem.** [Journal 300](300-one-memory-pool.md) left three gaps. Four decoders of 1.25 GiB and the compilers ran beside `--memory`. The ledger
was noticed only near the limit, and admission did not know of it. A step that could never fit failed at its first iteration.

**Helpers are measured, not reserved.** A decoder's need is unknown until it has inflated the table. Reserving its limit would
empty the forecast's cache for batches of 8 MB, and starting small and retrying would decode twice. So the node reads each child's resident size
every 10 ms and charges it. An ordinary decoder that does not fit is ended, and its client gets 429. A compiler is treated as a step's workspace, so
it is postponed by the same rules. A child's own limit is at most the pool, so what can never fit gets 400.
A lone helper may always grow, as a lone large step may, so both can still pass the limit beside runs that fill the pool.

**The ledger** is charged at its present [footprint](370-one-footprint.md), and admission subtracts it from each pool. The first version let
that capacity reach 0. Every run then counted as the first in the queue, and none took turns. Two existing scenarios caught it.

**A step** is refused at creation or at a fork if the sandbox's rings of state and totals, for the largest block of the first plan,
exceed the largest node's pool. A bound for a single cell would be certain for every plan, but it is 2.6 times too low for a
block of 64 cubed with a halo of 50. A model that would always have stayed on the fast path, which reads its halo in place, is refused too. An ordered model's lists depend on the observations, so they still fail only as the step runs.

## Full size for each machine

`python -m bench --hosts ... --size tenfold --cycles 2` on ten two-core VMs with 8 GiB each, which also ran the four clients:
504 million cells and 75 million observations a cycle. The cycles took 134 and 129 s, and the checks passed. The highest peak was
6.33 GB, with the default `--memory` of 6.72 GB. The cluster stored 117 GB after the second cycle, so a disk of 8 GiB would not do.

## The code for limits and accounts

Lines without unit tests, at 0f04562 and now. The target was no growth, and **it is missed**.

| part | files now | 0f04562 | now |
|---|---|---|---|
| quotas and disk | `quota.rs`, `footprint.rs`, `disk_space.rs`, `run_limits.rs` | 641 | 606 |
| requests | `limiter.rs`, `offload.rs`, `routes/limits.rs`, `pacing.rs` | 273 | 441 |
| priority | `coordinator/priority.rs`, `proposals.rs` | 75 | 134 |
| memory | `scheduler/memory.rs`, `memory.rs`, `data/memory.rs`, `admission.rs`, `eviction.rs` | 63 | 780 |
| all | | 1,052 | 1,961 |

At 0f04562 the files were `quota.rs`, `accounts.rs`, `space.rs`, `coordinator/budget.rs`; `http/budget.rs`, `aside.rs`, `routes/limits.rs`;
`precedence.rs`; and `scheduler/memory.rs`. Only the disk's accounts were duplicates that could be merged. The rest of the growth is an account of memory
and a rate of requests, which did not exist. The old memory limits were a few lines in each of five other files, and are not counted.
