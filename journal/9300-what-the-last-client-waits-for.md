# 9300. What the last client waits for

Status: current. It changes a decision of [8300](8300-what-limits-ingest.md).

**Problem.** On 50 machines nine clients in ten were done after 3.3 s, and the last after 5.5 to 6.5 ([8000](8000-where-a-full-cycles-time-goes.md)).
Its machine always lost much time to its host. We had taken it to lack processors.

## It lacks a link, and not processors

These are that day's counters of one such machine, an AMD of family 26 with 8 cores.

| | cores that it used | cores that the host withheld | MB/s, in and out together |
|---|---|---|---|
| during steps | 3.3 to 5.1 | 2.7 to 4.4 | |
| during ingest | 1.3 to 1.9 | 3.9 to 4.5 | 160 to 270 |
| a healthy client's machine, during ingest | 2.4 to 5.2 | 0.1 | 290 to 570 |

Threads that compute get half of their cores. But a packet passes several threads, and each waits for the host whenever it wakes.
The sum of both directions stayed the same when the other clients had ended, so the limit is this machine's own tunnel.
It carried 920 MB, of which 490 were needed before its last acknowledgment. And nothing left it for the first half second.

## The question for separate machines

Which of the node's choices change what such a link carries, and how many bytes it needs? Only a real host steals time in this way.
Twelve machines of family 25 with four clients and 96 shares have each machine's load at full size. The benchmark was edited to run one iteration a cycle,
and to change one thing in each cycle, in turn. It checked no answer. One client's host took 60 to 75% of the time that it wanted, from the tenth cycle on.

| one change from "now" | the starved client, s | the median healthy one, s | first iteration, s |
|---|---|---|---|
| before: a decoder process, and other nodes for a starved client | 5.8, 6.7 | 2.4, 2.0, 2.7 | 0.8, 1.2, 1.6 |
| **now:** neither | 4.9, 3.6, 5.1 | 2.3, 2.7, 1.8, 2.1 | 0.8, 1.2, 1.5, 1.0 |
| CUBIC in place of BBR | 4.0, 6.4 | 2.6, 2.3, 2.3 | 0.8, 0.8, 1.2 |
| CUBIC, and eight times the socket's queue | 5.0, 5.9, 4.7 | 2.4, 2.0, 2.3, 2.2 | 0.9, 1.1, 1.4, 1.2 |
| no hedges of any kind | 3.9, 5.1 | 2.3, 2.1, 2.2 | 0.8, 0.9, 1.4 |
| prefetching in rounds four times as large | 5.9, 5.5 | 3.0, 2.6, 2.0 | 0.8, 0.7, 0.9 |
| a client's machine prefetches only after its last batch | 4.4, 4.5 | 2.3, 2.2, 2.0 | **1.5, 2.2, 2.4** |
| half the room for first hops | **7.8** | 2.7, 2.5 | 1.4, 1.2 |

The host's greed changes by the minute, so only the large differences count. Putting off the prefetch only moves its time into the first iteration.

## Decision

1. **A starved machine's client stays at its own node.** Other nodes take 32 bytes a row in place of 26, so its link carried 610 MB in place of 530 to 570.
2. **The node reads a plain Arrow table itself** (`crates/http/src/batch/plain.rs`), and reads TLS in pieces of 128 KiB, where rustls reads 4 KiB.

| a batch of 250,000 rows | before | after |
|---|---|---|
| decoding on a healthy machine, ms | 33 to 59 | 6 to 11 |
| decoding on the starved one, ms | 215, 340 | 15 to 23 |
| receiving on the starved one, ms | 170, 182 | 39 to 71 |
| its first parcel leaves after, s | 0.65, 0.66 | 0.29 to 0.42 |
| a healthy machine's time in the system, s a cycle | 3.5 to 4.0 | 2.5 to 2.8 |

The two were not timed apart. A decoder process exists because the Arrow readers inflate, recurse and panic. A table of plain numbers needs no reader:
its few offsets are checked, and its columns are borrowed. Anything else, sound or not, still goes to a process.
Shared memory would have saved the copies but not the context switches, and would let a decoder change rows after their check.

## Windows and connections

Half the room for first hops had cost much, so would more room gain? Two more sets of twelve machines answered that, in the same way.
On the first, no client was starved. On the second, two clients lost 25 to 70% of the time that they wanted.

| the last client, s | family 26 | family 25 | GB sent, mean |
|---|---|---|---|
| now: 16 batches in flight, 8 first hops, 24 busy connections | 2.8, 2.5, 2.0, 2.0 | 2.9, 2.9, 3.9, 2.7, 3.2 | 6.5 |
| 16 first hops | 2.4, 2.2, 2.0, 2.1 | | 6.6 |
| 32 batches and 32 first hops | 2.1, 2.0, 1.9, 2.4 | | 6.5 |
| one connection to each peer | 2.3, 1.9, 2.1, 2.1 | 2.6, 3.4, 3.1, 3.1, 3.3 | 6.3 |
| the same, with 16 first hops | | 2.6, 3.3, 3.6, 2.7, 4.8 | 6.3 |
| the same, with 32 batches and 32 first hops | | 2.6, 2.6, 3.4, 3.3, 2.9 | 6.2 |
| **8 busy connections,** with 16 first hops | | 3.4, 2.6, 3.9, 2.9, 2.7 | 6.4 |
| idle cores spin on the clients' machines, so that no wake-up waits | 2.1, 2.3 | | 6.4 |
| a client's own node runs at a tenth of its speed | 2.1, 2.2, 2.1 | | 6.9 |

**No window shows a gain, so all stay.** Four connections to one peer overflow its tunnel's queue, and up to 9% of their bytes are sent again.
So the limit on busy connections is eight again, as it was before [1940](1940-a-client-on-a-starved-machine.md). That saves 3% of the bytes, and no time that we can show.
One connection would save a little more here, but a fast link needs several cores for TLS.

With the first iteration, the present settings took 2.6 to 3.4 s on family 26, and 3.5 to 5.0 s on family 25. With the badly starved client they took 5.1 to 6.1 s.

## What was not built

**Copies that go to the nodes that will use them.** We read [8300](8300-what-limits-ingest.md) again, and its bound holds: a crossing fewer is 8 of the 36 GB that
50 machines move in 2.4 s, so 0.5 s. But a starved client ended all five cycles of that day 2.3 s or more after the healthy ones, and no design takes its 490 MB off its link.

| cheaper relatives | what it could gain |
|---|---|
| holders push rows, with no request | no byte. After the last acknowledgment, a typical node waits 0.02 s or less for rows and halos |
| rows are sorted as they arrive, and merged at the end | 0.1 s, counted. Sorting takes a node 0.1 to 0.2 s, beside its first steps |
| a plan from fewer batches | 0.06 s, counted. Before the plan, the links are already three quarters full |
| no dense blocks on a client's machine | at most what putting off its prefetch gained in ingest: an eighth |

**Fewer bytes a row.** These are counts with NumPy on one sorted batch of the full job. The row's number takes 18 bits in each.

| code | bytes |
|---|---|
| the present one: distances from the least of 128 rows | 27.3 |
| the same, with a dictionary of the high bits | 25.9 |
| the difference from the row before, with an ideal code for its length | 26.4 |
| the difference from the nearest of the last 8 rows; of the last 16 | 24.3; 24.0 |

The real order is a little better than this model's, and gives 26.3. The best saves a tenth, for a search and a serial code that we estimate at three times the processor time.

## What stands in the way

A client's 490 MB must cross its own link, and a starved machine's link carries 100 to 130 MB/s of them. That is 4 to 5 s, whatever the cluster does.
