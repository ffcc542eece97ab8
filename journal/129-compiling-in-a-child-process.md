# 129. Compile models in a child process, with limits

Status: current

**Problem.** Nodes compiled models in their own process, on the threads that serve reads and batches. Two valid
modules showed what that costs. One of 486 kB keeps 40,000 locals live across 100,000 blocks, and took every node past
1.5 GiB, again at each restart. One of 16 kB has 2,000 functions with 1,000 parameters, and blocked the forecast's
batches. The limit of 1 MiB of code was meant to bound compile time, and bounded neither.

## Options

| option | why not, or why |
|---|---|
| More limits on a module's shape | Each of the two modules uses another superlinear path of the compiler. We could not list them all, and each release of wasmtime may add one |
| Compile once, and send native code to the other nodes | Machines differ in their processors, and nodes would run native code from the network |
| One long-lived compiler process for each node | 1,000 local nodes would hold 1,000 idle processes, and a limit on processor time is per process |
| **One child for each module** | Chosen. The operating system enforces the limits, whatever the compiler does |

Only the last was built. The table decoder already worked this way, so both now use `crates/node/src/isolation.rs`.
The child also validates the module, since validation is not linear in a module's size either.

## Numbers

On a busy 32-core Xeon VM. The memory is the least power of two at which the child succeeds.

| module | size | processor time | memory |
|---|---|---|---|
| storm | 2.6 kB | 10 ms | 8 MiB |
| 400 lines of arithmetic | 42 kB | 42 ms | 32 MiB |
| `memory_to_compile` in `bench/costly_models.py` | 486 kB | refused after 0.75 s | over 256 MiB |
| `time_to_compile` | 146 kB | refused after 8 s | |

The limits are 256 MiB and 8 s when a model is admitted. Other nodes get 512 MiB and 60 s, because a model that one node
admitted must not fail on a slower one.

We expected a process for each node to slow the first iteration. With 40 nodes, three runs of each and a load average
near 60, the difference is within the noise. It was not measured with 1,000 nodes.

| 40 nodes | in the node (0d2d0f4) | in a child |
|---|---|---|
| processor time of a node, from create to the first commit | 36 to 43 ms | 31 to 38 ms |
| the first iteration | 0.22 to 0.30 s | 0.28 to 0.33 s |
| a node's anonymous memory afterwards | 5.2 MiB | 4.6 MiB |

## Details that matter

- **Whose turn.** One queue of compiles would let one user's modules delay everyone's by 8 s each. Compiles use the
  scheduler of [entry 130](130-preempting-steps.md), with one core. A child whose job is paused gets SIGSTOP.
- **Not among the steps.** A compile of priority 0 would then wait for the whole forecast cycle, and `create` would time out.
- **One child for each user.** Were each simulation its own queue, one user could have dozens of children at their limit.
- **A cache** of 8 MiB, keyed by the module's bytes, serves the check and the load with one compile, and all forks.
