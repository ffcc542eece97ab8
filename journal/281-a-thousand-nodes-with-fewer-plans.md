# 281. A thousand nodes: raw halos, one plan, and longer rests

Status: current

**Problem.** With 1,000 nodes on one box, the protocol took two thirds of all processor time
([186](186-one-box-before-and-after.md)). The target was 0.6 times the cycle of 0f04562.

## The result

`python -m bench --nodes 1000 --limit skip --check windows`, in turn on a quiet 32-core EPYC VM, with seeds 48170 to 48172.
Every answer was right. The new commit also has the faster kernel, so not all of the gain is from this entry.

| | 0f04562 | 2befb3a |
|---|---|---|
| the cycle, s | 31.4, 24.7, 24.9 | 15.7, 15.2, 16.7 |
| core-seconds | 903, 687, 713 | 457, 452, 492 |
| nodes declared late | 140, 98, 67 | 0, 0, 0 |
| GB on the wire | 6.1 to 7.0 | 15.1 to 15.2 |

The ratios are 0.50, 0.62 and 0.67, so **the target is missed** in two pairs of three. The slowest run over the slowest is 0.53,
but the old commit's first run was in a fresh VM.

**Two other targets are missed.** Each was run once.

- In three cycles of a forecast day, none of 2,773 reads failed. The median took 0.52 s, and the slowest 1% took 5.7 s.
  We do not know how much of that is the longer rest, and how much is the kill.
- The disks held 14.3 GB after 4 calm cycles, 15.4 after 8, 18.4 after 12 and 25.7 after 16, where the run was stopped.
  We have not found the cause. A cycle's flushed bytes and moves stay constant in the scale model, whose disks grow alike.
  We guessed at the 16 MiB of free pages that each store keeps. The 16 cycles ran with 1 MiB (2befb3a), so that is not it.
  The cause was found later: the benchmark kept every commit ([636](bugs/636-the-benchmark-kept-everything.md)).

## The worth of each change

The scale model has 250 nodes on 8 EPYC cores, a quarter of the stand-in, and the timers and window of 1,000 nodes. Each row
is one run with seed 7, checked in windows. Runs with false verdicts scatter widely.

| | cycle, s | protocol threads, core-s | requests | connections | declared late |
|---|---|---|---|---|---|
| before | 32.4 | 189 | 766,000 | 31,000 | 56 |
| raw halos where shares are thin | 27.7 | 156 | 577,000 | 41,000 | 35 |
| and no corrections that cannot pay | 17.9 | 94 | 442,000 | 15,000 | 0 |
| and rests of up to 80 ms, not 40 (kept) | 15.8 | 87 | 442,000 | 16,000 | 0 |
| and a window of 14, with half the wait for writes | 16.6 | 87 | 449,000 | 16,000 | 0 |
| raw halos and rests of up to 240 ms, with corrections | 32.5 | 126 | 515,000 | 34,000 | 0 |

The third row is of a later commit, which also refitted the planner's costs. `STRATUS_LOG=stratus_protocol::peers=trace` logs
every request, and `peer_requests_total` counts them.

**The wrong guess** was that the extra messages were those of each iteration. The leader's log showed plans that changed two
thirds of all blocks or more, back and forth between 750 and 1,150 blocks. Steps took 3 ms of an iteration of 500, so their measured
costs were mostly noise, and balancing them could save nothing. Each plan moved blocks and opened new connections, and the
nodes that it kept busy were then declared slow. Now costs count only if the busiest node's steps take a tenth of an iteration.

With raw halos, the protocol threads' profile is flat. Of all samples, they spent 21% in the kernel, 10% in tokio and futures,
about 10% in TLS and its handshakes, 5% in copying and 3% in the allocator. No module of Stratus had 1%.

## Not built, or not kept

- **A larger least share.** With four times the present least share, 76 of the 250 nodes worked. The cycle took 8.0 s and 115,000
  requests, and a working node spent 14 ms of processor time on an iteration, against 10 ms when all work. So a shared box gains a
  factor of two, and separate machines would probably lose a third. It leaves most nodes idle, and makes no message cheaper, so
  the thousand nodes would no longer be what is measured. It remains the largest lever for clusters that run many small simulations.
- **Standing requests.** Requests for four iterations already share a packet. What is left is about 35 calls for each node and
  iteration, and the responses cannot be merged, because each depends on the one before.
- **Relays** made it worse ([280](280-relays.md)).
