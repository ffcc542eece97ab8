# 8000. Where a full cycle's time goes

**The question, which only many machines can answer.** Half of the slowest cycle comes from size and faults, and the logs of the last runs on 50 machines were lost.
In each phase of a full-size forecast day, which machines end last, what do the others do meanwhile, and how far is the whole from what the hardware allows?

## Method

One forecast day at full size on 50 virtual machines of 8 cores and 32 GB (AMD EPYC, family 25, with AVX-512), at 18f751ad: 7741e765 with the fixes since,
relief within a cycle, and parcels that go in parts. Single iterations were checked in five windows of each cycle, and one window through the whole first cycle. All were right.
`python -m bench.phases` makes the tables from the nodes' logs and from each machine's own counters, which are read ten times a second.

Just before, every machine sent to its neighbour for 3 s, and wrote 1 GB with a flush after each 8 MB:

| | slowest | median | fastest |
|---|---|---|---|
| link, MB/s each way at once | 33 | 148 | 371 |
| cores that this kept busy, since the links are tunnels | 0.8 | 2.1 | 3.4 |
| disk, MB/s | 1,300 | 2,700 | 4,500 |

So a byte on the wire costs about 13 ns of processor time. The hosts also took 5% of the median machine's time, and 47% of the worst one's.

## The limit: 12 s

| part | count | s |
|---|---|---|
| ingest | 7.9 GB of coded rows cross twice, to make three copies, on 50 links of 155 MB/s. The iterations cannot start before the last batch | 2.0 |
| arithmetic | the C program needs 2,490 s of one such core. Two machines are faulty, which leaves 384 cores | 6.5 |
| second copies | the smallest record that we know has 0.88 bytes a cell, so 89 GB a cycle: 11.4 s of all links and 1,200 processor seconds. Computing a tenth of the cells twice instead brings both links and cores to about 10 s | 3.6 more |

Coding, checksums, encryption, readers and the takeover count as free, so no program will reach this. Twice the limit is 24 s, and the target is 20.

## Before: 39.9, 31.4, 34.9, 40.3 and 36.2 s, or 3.3 times the limit

Times are from the cycle's start. In ingest they are those of the 16 clients, and otherwise of each node's last receipt for the phase's last iteration.
The other columns are the machines' mean until 90% had finished. The last five are shares of a node's wall time: it had a step to run, or what it waited for.

Cycle 4 took 40.3 s. A typical batch took 0.34 s, and the slowest 1% 1.51 s.

| phase | half, s | 90%, s | last, s | cores busy | in the system | sent, MB/s | written, MB/s | computing | halos or rows | copies | disk | others' commit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| ingest | 3.7 | 5.2 | 5.9 | 30% | 16% | 128 | 138 |  |  |  |  |  |
| iteration 1 | 7.1 | 7.7 | 9.7 | 76% | 10% | 62 | 700 | 83% | 3% | 0% | 0% | 0% |
| 2 to 25 | 24.9 | 25.1 | 25.3 | 49% | 6% | 38 | 137 | 60% | 23% | 4% | 0% | 4% |
| 26 to 50 | 37.7 | 38.5 | 40.2 | 59% | 8% | 51 | 228 | 66% | 3% | 7% | 1% | 13% |

| last node | tail, s | iterations | it was mostly | work | speed | link |
| --- | --- | --- | --- | --- | --- | --- |
| all | 26.5 | 49 |  |  |  |  |
| 49 | 10.6 | 23 | computing, 75% | 0.66 | 0.45 | 0.61 |
| 13 | 3.9 | 5 | computing, 39% | 1.00 | 1.14 | 1.10 |
| 43 | 3.9 | 10 | computing, 79% | 1.05 | 1.15 | 1.13 |
| 52 | 3.5 | 3 | halos or rows, 54% | 0.90 | 0.87 | 0.77 |

The tail is the time in which the next commit lacked only the last tenth of the nodes. The others then work ahead, for up to six iterations.
Work, speed and link are over the median node's. A typical read took 0.16 s, and the slowest 1% took 0.63 s.

## What that says

| part of a cycle | s | machines were | why |
|---|---|---|---|
| ingest | 5.7 to 8.0 | waiting: cores 30% busy | The median client is done after 4 s, held by its window of eight batches. The last are on machines that lose a third of their time to the host |
| first iteration | 1.5 to 3.8 | busy for 1 s, then waiting | Its records are 5 to 10 times the usual size, and those of blocks with no twin cross the slowest links |
| steps | 19 to 20 | busy: 5.0 cores in steps, 1.1 in the rest | 86 to 93% of the cells have twins, which is right on these links, and 38% of the triggers are repeated. Steps take 5,400 processor seconds |
| stalls | 3 to 8 | waiting for one node | A disk stalls for 1 to 4 s; a node of half the speed is last in up to 29 iterations; the emptied node returns; the kill costs 2.5 s |
| the end | 2 to 4 | idle | Iteration 50 is an anchor. It is written whole, and whole blocks with no twin cross the slowest links |

**A wrong guess.** We expected relief to end the tail. It made a plan every second, 112 in the day, and the slow node was still last.
Each move sends whole blocks and rows over a slow link, and leaves the block with no twin: 2,007 blocks had one when a cycle began, and 1,695 when it ended.

No one part is enough. Steps must halve, and ingest, the stalls and the end must together fall from 17 s to 8.

## After the changes of 8100 to 8503

**The next question.** On twelve machines the new build seemed slower than 18f751ad, but three of them lost 28 to 40% of their time to their hosts in its run alone.
Most of the changes answer stalls and starved machines, which twelve seldom have. Which build is faster on the same 50?

Another 50 machines, of family 26, ran a day of f2cc1f29 and then three cycles of 18f751ad. Their links carried 64, 165 and 253 MB/s. Single iterations were right in both, and so was a window through the new build's first cycle.
The C program needs 1,040 s of such a core. Counted as above, **the limit is 7.4 s**: 2.0 for ingest, and 5.4 with half of the cells computed twice.

| | f2cc1f29 | 18f751ad |
|---|---|---|
| cycles, s | 21.7, **25.7**, 23.3, 23.6, 23.4 | 21.0, 19.6, **21.6** |
| time that the hosts took from the mean machine, % | 3.1, 5.7, 6.3, 6.8, 5.8 | 4.3, 4.2, 4.3 |
| processor s | 4,960, 4,700, 4,620, 4,640, 4,670 | 5,230, 4,770, 4,750 |
| 90% of the clients are done, in the second and third cycle, s | 3.3, 3.2 | 4.0, 4.1 |
| the last client is done, s | 5.7, 5.9, 5.5, 5.7, 6.5 | 5.0, 4.0, 6.2 |
| a typical read, and the slowest 1%, s | 0.14, 0.57 | 0.14, 0.44 |

**The changes gained nothing at full size, and may have cost a tenth.** The new build was slower in both comparisons. Both times its machines also lost more to their hosts,
and it ran first, so the cause is open. Only runs in turn can settle it. The fall from 40 s to 26 is the processors' doing. The slowest cycle is 3.5 times the limit:

Cycle 2 took 25.7 s. A typical batch took 0.47 s, and the slowest 1% 2.28 s.

| phase | half, s | 90%, s | last, s | cores busy | in the system | sent, MB/s | written, MB/s | computing | halos or rows | copies | disk | others' commit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| ingest | 2.8 | 3.3 | 5.9 | 40% | 23% | 228 | 211 |  |  |  |  |  |
| iteration 1 | 6.7 | 7.0 | 7.2 | 75% | 10% | 77 | 1068 | 81% | 3% | 0% | 0% | 0% |
| 2 to 25 | 16.5 | 16.6 | 17.4 | 59% | 9% | 40 | 231 | 79% | 12% | 0% | 0% | 0% |
| 26 to 50 | 24.8 | 25.0 | 25.7 | 66% | 8% | 53 | 350 | 75% | 6% | 3% | 0% | 5% |

| last node | tail, s | iterations | it was mostly | work | speed | link |
| --- | --- | --- | --- | --- | --- | --- |
| all | 12.9 | 49 |  |  |  |  |
| 32 | 3.8 | 14 | computing, 99% | 0.81 | 0.76 | 0.68 |
| 26 | 3.7 | 10 | computing, 101% | 0.40 | 0.83 | 1.04 |
| 41 | 2.0 | 10 | computing, 99% | 0.51 | 0.72 | 0.37 |
| 2 | 1.0 | 1 | disk, 90% | 1.11 | 1.04 | 1.19 |

On twelve machines of family 26 with 96 shares, calm cycles took 24.3, 18.5 and 18.9 s with the new build, the last two beside 40 readers of a map, and 15.9 s twice with the old.

## What stands in the way

- **One client.** Nine in ten are done after 3.3 s, and the last after 5.5 to 6.5. Sending a starved machine's client to other nodes did not end that.
- **Machines whose speed changes within a cycle.** The last nodes have only 0.4 to 0.8 of the usual work, and still compute while the others wait: cores are 59 to 69% busy until iteration 25, against 86% in the old build's quieter cycles.
  The plan follows them too late. The first suspects for a loss are the new limits on speeds and on newcomers, and the longer patience with a stalled node.
- **Steps still take 3,600 processor seconds,** which is 3.5 times the C program, since over 90% of the cells are computed and coded twice. Overwriting the oldest state saved 4% of that.
  Quick records saved more, but the disks could not take them ([8101](8101-three-states-and-a-quick-coding.md)). Several iterations in one sweep have not been tried.

## On one quiet machine

`--nodes 8 --cores 8`, in turn, on AMD EPYC with AVX2. Every check passed. The gain is inside the older build's range, and far from the target of 0.6.

| | 7741e765 | f2cc1f29 |
|---|---|---|
| processor s | 50.7, 49.1, 44.9 | 43.6, 48.0, 46.9 |
| cycle, s | 6.7, 6.6, 6.0 | 5.9, 6.5, 6.4 |
| the rival, s | 4.8, 4.3, 5.2 | 5.0, 4.8, 4.7 |
