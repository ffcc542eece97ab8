# 171. Many cores in one node, and the cost of everything but steps

Status: current

**Problem.** On 32 cores, a stand-in cycle took 7.4 s on 3 nodes and 4.4 s on 16.

## What is serial

| one node of 3, processor seconds in a cycle | before |
|---|---|
| the writer thread, which also waits for each flush | 3.0 |
| the protocol thread | 1.8 |
| the busiest I/O thread | 1.7 |

The writer is down to 1.0 s ([journal 170](170-direct-writes.md)). No thread explains 7.4 s, but the plan
does. A block could be 28% of its node's work, and its steps follow each other. With 25 processor seconds
a node, that is up to 7 s for one block, however many threads there are.

So a node now says how many threads it has when it joins, and a block's step is at most three quarters of
one thread's share. Steps under 4 ms are not split for this. Plans for nodes with one or two threads do
not change. A planner test checks the bound. **The gain in wall time has not been measured.**

## The rest of a cycle

`python -m bench --nodes 8 --cores 8`, with `perf record`, on a busy Xeon VM. The protocol threads took
12.6 s beside 56.6 s of steps, and the writers 2.9 s (9 s on 3 nodes with buffered writes).

| in the protocol threads | processor seconds |
|---|---|
| Stratus's own code, mostly the coding of halos | 3.1 |
| copying, in the process and in the kernel | 2.0 |
| futures, tokio and the link | 1.8 |
| scheduling | 1.2 |
| TCP and other system calls | 1.0 |
| TLS | 0.9 |
| page faults | 0.9 |
| the allocator | 0.8 |

We tried three things on a 32-core EPYC VM of its own, two runs each. Its speed varied by a quarter, so
each figure is a share of the steps' processor time in the same run.

| while steps are queued | protocol threads | writers |
|---|---|---|
| nothing waits | 25%, 25% | 6.2%, 6.4% |
| messages wait up to 2 ms, and writes up to 8 ms | 25%, 25% | 4.6%, 4.5% |
| messages wait up to 5 ms, and writes up to 20 ms | 24%, 25% | 3.9%, 4.2% |

- **Writes wait**, for up to 8 ms and never longer than the queue of steps will take. Kept.
- **Messages wait.** Up to 30% fewer wake-ups saved no time, so the cost is in each message here, unlike
  among a thousand nodes ([journal 70](070-a-thousand-nodes-again.md)). Commit e333d3a has it.
- **Link-time optimisation** (thin, one code unit) was one of each pair above, and made no difference on
  8 or 16 nodes. The build took 271 s instead of 147. On 1,000 nodes, one run took 20.2 s with it and one
  29.8 s without, but they made different plans. Not kept; that case deserves another measurement.
