# 82. Small batches: the nodes were starting processes

Status: current

**Problem.** Forty senders of 100-row batches got about 600 acknowledgments a second from 16 nodes,
and the target is 2,000. The suspects were the senders, which are Python, and the log's flushes.

**It was neither.** Each table was decoded in a new process ([35](035-a-process-for-each-table.md)),
whose entry says that nobody had yet needed more. By `perf`, 30,000 batches spent 55 core-seconds in
those processes, and more in starting them; the whole cycle's steps took 72.

**Options.**

- *Decode small tables in the node.* A small table can be as hostile as a large one: the worst in entry
  35 has 99 kB.
- *A format of packed rows*, which needs no decoder. It would serve only our own client, and the checks
  of values would exist twice.
- *Keep a decoder for a moment.* Chosen. Entry 35 had two objections to a pool. Idle processes: one ends
  two seconds after it began. One user's file in a process that then sees another's: it serves only
  one simulation. It is not kept after a refusal, or after more than 1 MiB.

The decoders' 55 core-seconds became 3.

`make bench ARGS="--nodes 16 --scenario small-batches --limit skip --check windows"` on a quiet 32-core
EPYC VM, in turn, with new seeds and every answer right. A node is killed half way.

| | acknowledgments a second | median, ms | slowest 1% after the kill, ms |
|---|---|---|---|
| 07a7e96 | 619, 617, 638 | 62 to 66 | 94, 97, 90 |
| 6209090 | **2,698, 2,772, 3,175** | 12 to 14 | 27, 28, 24 |

Each sender waits for its answer, so the rate is now 40 over the time that one batch takes: three
copies flushed, and then an entry of the log.
