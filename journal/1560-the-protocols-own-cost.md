# 1560. Cut what the protocol's thread does for each block and each event

Status: current

All runs: four cores of a 32-core AMD EPYC VM whose other cores were overloaded, so the same step took up to twice as long from
one minute to the next. Compare counts and shares, not seconds. Every answer was checked. Unless a row says otherwise, it is one run.

**Problem.** The protocol, consensus and scheduling took 9.6 of a stand-in cycle's 57 processor seconds. The floor is about 1, for
7,500 steps and 50 commits. On a node with many cores, the protocol's one thread also limited the cycle.

## The profile

Eight nodes, second cycle, `perf` with frame pointers. The protocol's threads took 14.5 s beside 32.6 s of steps.

| part of those threads | s |
|---|---|
| sockets, TLS, framing and their page faults | 3.1 |
| halos: cutting 0.64, digests 0.48, coding 1.6 | 2.7 |
| polling the futures of steps, copies and requests | 2.0 |
| allocator | 0.9 |
| `epoll` | 0.6 |
| sweeps of the catalog | 0.45 |
| comparing blocks, which was not inlined | 0.26 |

The rest is flat. The threads woke 37,600 times, 94 for each node and iteration, and each wake-up follows a step that has emptied
the caches. So the cost follows the memory that an event touches, and not its instructions.

## The changes

| change | what it gained |
|---|---|
| **The catalog is kept by chain.** A chain is a vector that changes only at its end, so a sweep starts there and stops at the first wanted record. One table lists the changes of a record's state | sweeps fell from 3.1% of the threads' time to under 1% |
| **An arrival wakes only its readers.** Each block of a gather has its own signal. `join_all` polls all of up to 30 futures at each wake-up, so `FuturesOrdered` replaces it | the functions of steps, with the comparison of blocks, fell from 9% of the threads' time to about 2% |
| **Halos are cut, coded and decoded in jobs**, one for each message. Under four threads the driver runs these jobs itself, and wakes no thread | a fifth of the thread's time moves to other cores |
| **A halo's checksum is one XXH3**, and its short rows are touched before they are copied | not timed alone; at most 1.1 s |
| **Events are handled in batches** while steps are queued: the driver sleeps for a quarter of the backlog, up to 5 ms | 16% fewer wake-ups, and 0 to 4% of the thread's time, on nodes of two threads. With 15 ms, 21% fewer and no further gain. More should come on large nodes, whose events are denser |
| **A commit shares the entry that starts the next iteration**, if that comes within 100 ms of the last commit | a fifth fewer wake-ups of the log's writers, with a limit of 200 ms and iterations of about 150 ms. A client sees a commit up to 100 ms later |
| **Huge pages**, while a node is 512 MiB from its limit | below |

On two nodes of four threads with two shares, the protocol's threads now take 1.4 to 1.6 of 26 to 30 processor seconds.

### Huge pages

Two nodes, two shares, first cycle, three runs of each in turn.

| processor seconds | small pages | huge pages |
|---|---|---|
| page faults | 1.1, 1.1, 1.2 | 5.1, 5.1, 3.0 |
| everything else | 24.1, 25.1, 25.3 | 23.1, 19.9, 21.0 |

Faults fell from 400,000 to 3,000, and yet took longer. The likely cause is that this VM returns free huge pages to its host, which
must map them again. So a first cycle gains nothing here, and the later ones, which take few new pages, gain about a seventh.

## What did not pay

**Coarser dense blocks.** Borders between dense blocks repeat 35 to 45% of the triggers. We planned 12 cycles of the stand-in for eight
nodes of two threads, and judged the plans by the observations themselves, as the planner's tests do.

| planner | repeated triggers | work, s | work if all were as busy as the busiest, s | largest share of a takeover |
|---|---|---|---|---|
| as it is | 42% | 0.726 | 0.747 | 23% |
| blocks of up to 0.6 of a share | 41% | 0.723 | 0.742 | 26% |
| tolerance of 6% | 36% | 0.713 | 0.750 | 25% |
| dense blocks divided afresh in each cycle | 38% | 0.718 | 0.736 | 24% |
| all three, and no limit for threads | 31% | 0.703 | 0.761 | 32% |

The cuts come from balancing, and not from the limit on a block. At most 3% of the steps' work is to be had, and imbalance takes it
back. Dividing afresh moves twice as much state. The planner stays as it is. One kernel call for several blocks was not built.

**Keeping each step's list of neighbours** between iterations. We expected the geometry to be costly, but it is 0.03 s.

**A wrong guess in the simulator.** With halos in jobs, a stalled node had no step in its queue, and so asked for later copies.
A job that decodes halos now counts as a step of the iteration that reads them.

## Many small nodes

With 104 nodes of one thread and one share, steps took 18 of 123 processor seconds, the protocol's threads 83, the writers 11, consensus 5
and the memory monitors 4. A node woke 61 times in an iteration, and no function of the protocol stands out: the cost is that of
each message on cold caches. The monitors polled as if memory grew at 2 GB/s; allocations now wake them, and they take 0.3 s.
At first only large allocations did, and parsing JSON took a node of 512 MiB to 594. Small ones now count too.

Opening half a window at a time (43c46a85) lets three requests share a packet. It did not pay: two runs took 89 and 91 processor seconds,
and the run between them, without it, took 80. The next step would be one request for a whole window of halos, which would nearly halve the messages.
