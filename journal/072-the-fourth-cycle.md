# 72. The fourth cycle: what readers kept, and what a disk minds

Status: current

**Problem.** On 16 nodes a forecast day's slowest cycle took 9.2 to 13.1 s, against 5.0 to 5.8 s calm.
It was always the third or fourth, with seconds of waiting for flushes. A long calm series did the same
about every fourth cycle. Two days in three also recomputed iterations that nobody had lost.

We had looked for the cause in takeovers and in the slow node. It was in neither.

## The disk, without Stratus

Sixteen processes each wrote 4 MiB and flushed it every 50 ms, 550 times: a cycle's rate, for four
cycles' time. They either appended, or went round a ring of fixed size. On the quiet 32-core EPYC VM,
with ext4 on a virtual disk, one run each:

| all files together | the run took, of 27.5 s | a write and its flush, usually | at worst |
|---|---|---|---|
| 37 GB, appended | 49.2 s; 41.3 s | 17 to 40 ms | 190 ms, from about 13 GB on |
| the same, with direct writes | 31.4 s | 10 to 30 ms | 155 ms, from the same point |
| a ring of 17 GB | 27.5 s | 14 to 27 ms | 140 ms, from the same point |
| **a ring of 6.7 GB** | 27.5 s | 12 to 28 ms | 28 ms |
| the same, with direct writes | 27.5 s | 7 to 26 ms | 26 ms |

So this disk does not mind how much is written, but **how much of it is new**. Something below it
absorbs about 13 GB of distinct blocks, and then slows everybody for several seconds. Direct writes do
not escape that. The first run also paid 18 ms a write where the later ones paid 2, which we take to be
a fresh VM's first touch of the memory in its page cache. Flash drives have caches of the same kind.

## Why the files grew

A cycle writes 6 GB, as one chain of differences, and the next cycle reuses the space. But a lease on
any commit keeps its chain, and lasted a minute. Forty readers lease every commit, so the files held all
five cycles. In the calm series the benchmark's own check held the leases.

The replays had the same root. Leased commits are not repaired, since they are about to go. After two
cycles' kills, some had lost both copies of a block, and the leader dutifully recomputed them for
readers who had been answered long ago.

## Options

| | why not |
|---|---|
| a shorter lease, or one as long as a replay would take | a scientist who looks again after half a minute would get a replay, or 410. That is a promise |
| a short lease, which the client keeps alive | the promise would then hang on a Python thread getting its turn |
| rewriting a leased commit as whole blocks | five times the bytes of a difference, for every commit |
| chains of 25 again | halves the growth at best, for a quarter more bytes ([81](081-a-fifth-fewer-bytes.md)) |
| **the reader says when it is done** | kept |

A pin may now carry a random number, and a release names it. Python sends that when the last lazy array
of a Dataset is dropped. Every failure falls on the safe side: a release that is lost, a Dataset that is
pickled or crosses a fork, or any reader without a number leaves the old minute in force.

One trap: a hedged read that the client has abandoned can arrive after the release, and would ask for a
replay. So a named reader's first reads say `if_stored`, and start none. That also spares the log their
renewals. And a leased commit that is lost is recomputed only if somebody has asked for it since.

## Result

`make bench ARGS="--nodes 16 --scenario forecast-day --limit skip"` on that VM, three runs, every bit
checked:

| | slowest cycle | the calm runs beside them | slowest 1% of reads | files |
|---|---|---|---|---|
| bfdff8a | 9.2, 11.5, 13.1 s | 5.0 to 5.8 s | 0.74 to 1.59 s | 20 GB and more |
| a9bf066 | **5.7, 5.8, 6.6 s** | 4.7, 4.9, 6.2 s | **0.16 to 0.35 s** | 9.6 GB |
| f635bcc, with all that follows | **5.4, 5.7, 5.7 s** | 4.7, 4.9, 5.2 s | 0.12 to 0.15 s | 8.8 GB |

On a busy Xeon VM, a node's peak memory fell from 664 MB to 374 MB as well: decoded commits go with
their leases. Readers who use plain Zarr, or who keep every Dataset, still cost what they did.

## The slow node and the first second

With that gone, the slowest cycle is the first, when nobody knows yet which node is slow. Ingest then took
1.6 s in place of 0.3. A client waited 1.8 s before sending its first batch elsewhere, and a node 1.2 s
before finding another holder, because neither had anything to compare with. Both now compare with what
was sent at the same moment: the client's other batches, and the parcel's other copy.

The verdict itself took nine late timers, because each counted for 30 ms at most, so that one long pause
would not pass for a stutter. One that follows another now counts for 90, and three are enough. On the Xeon
the verdict came after 0.6 and 0.8 s, where it had come after 1.1.

## The cores of the dead

With one of 16 nodes benched and one destroyed, the rest had 28 compute threads for 32 cores. Three threads
a node in place of two, in turn on the EPYC, in three runs of three cycles each (a2b4d1c):

| threads | first cycles | the others |
|---|---|---|
| 2 | 6.4, 6.6, 6.9 s | 5.4 to 6.0 s |
| 3 | 6.0, 6.5, 6.6 s | 5.3 to 5.6 s |

That is 4%, and the host took more time from the first row's runs, so it may be less. A local cluster now
gives each node one and a half shares of the cores. A node with a machine to itself is unchanged.

## What the audit made of leases

An outside reader took "two copies, for 60 s" at its word, and found three ways in which a commit past its retention
answered 410 under a live lease ([60](060-audit.md)). A drain now hands over the last copy, and holders that are only
down give 503. Copies lost with a disk are still not made again: under busy readers that would be a whole share for
each of up to 256 commits. There the document was changed, and not the engine.

## Memory on 1,000 nodes was connections

All nodes' memory grew from 40 to 54 GB over 20 cycles, on the Xeon. We had blamed the leases for that too. But the
machine's sockets grew by 50,000 a cycle: every node connects to the holders of that cycle's batches, and an idle
connection lasted ten minutes. It now lasts two. On the EPYC, memory then stayed at 48 to 49 GB from the fourth cycle
to the twentieth. The price is new handshakes for a cycle that follows a longer rest.

## Reads on 1,000 nodes are still slow

We timed both halves of each read through two cycles, on the busy Xeon. A pin takes 0.3 s and the cells
0.15 s at the median. But in the first two seconds of each cycle the pin alone takes 1 to 2 s, while a
thousand processes read the plan and shake hands on 32 cores. Those are a tenth of all reads.

Giving the voters and the clients a higher priority than the other 995 nodes brought the median from 0.48
to 0.32 s, and left the slowest 1% where it was: 2.5 and 2.4 s. The wait only moved from the pin to the
cells. It was not kept.
