# 77. Two hundred machines: the leader's core, and the slowest machine's pace

Status: replaced by 187

**Why.** The aim is a forecast day at full size on 400 one-core machines, with no cycle over 2 minutes. No
run had had more than 40 machines, or faults at full size. We asked for more machines nine times in an
hour and got 188, so **400 is still not run**. This is what the 188 showed.

**Machines.** One-core AMD EPYC VMs with 4 GiB, on shared hosts, linked through tunnels that use the same
core. Each row is one run on a new seed, and passed every check, the window through the first cycle too.

```sh
python -m bench --hosts a,b,c --rank 0 --cluster cluster --dir /scratch \
    --size full --scenario forecast-day --limit floor --floor-iterations 10   # or --size real-load
python -m bench.check result.json
```

| | machines | code | cycles, in seconds | floor: slowest; median machine |
|---|---|---|---|---|
| a | 24, real load | first changes below | 58, 53 | 46; 42 |
| b | 83 | the same | 77, 63 | 62; 45 |
| c | 83 | and the leader has no blocks (67329c1) | 63, 58, 60, 60, 61 | 82; 53 |
| d | 188 | and leases are released (353baee) | 89, 86, 83, 79, 73 | 94; 66 |
| e | 188 | all of the changes (d99a9d5) | 84, 74, 75, 70, 71 | 118; 68 |
| f | 188 | the same, with a wider window in cycles 2 and 4 | 87, 82, 90, 72, 68 | |
| g | **187, full size** | 8de880b | **181, 163, 176, 158, 164** | 288; 159 |
| h | 186, full size | the same, with a wider window | 180, 164 | |

Rows a to f are working copies near those commits. The floors are 10 or 20 iterations, scaled to 50.

## What we expected

We feared memory, false verdicts, and the fetch of observations through every third node
([journal 75](075-full-size.md)). None of them bit. At full size a node peaked at 1.8 GiB. In runs c to h no
healthy node was found silent, cut off or dead. Up to four a day were benched as slow, for 9 to 36 s; half of
those had just come back empty. Loading 32 GB took 37 s, and taking in 9.6 GB from 16 clients 15 to 17 s.

## The leader's core was full

A message costs these machines several times what it costs the node, because the tunnel shares its core.
We saw that before paying for it, with 401 nodes on 23 machines and the leader alone on one. With a tiny
grid and 40 readers, its process took 22% of the core and its machine was 100% busy. In run b it also had a
share of the blocks, and its steps got 18% of the core.

- **The leader of 50 nodes or more gets no blocks.** That loses 2% at most. From b to c, the first ten
  commits took 25 s in place of 34, and its machine was 41% idle. Run b was also disturbed by our probes.
- **Entries that nobody else waits for go out together.** Each reader's lease, each batch and each piece is
  an entry, and each was a message to every node, up to 10,000 a second. Their proposers get them with
  the answer. The others now get them with the next commit, or within 5 ms for each member, and 2 s at most.
- **Heartbeats are rarer** where shares are large: the leader hears at most 500 a second, not 2,500. A node
  that stops without closing its connections is noticed up to 0.3 s later on 188 machines.

The trial with 401 nodes did *not* improve (99% busy): its five commits a second were themselves most of
the messages. Run d tested the rule by accident. Releases of leases were new, and we had not listed them
among the entries that can wait. The leader's machine was 1% idle, and loading took 54 s. In run e it was
35% idle and the median read fell from 0.17 to 0.10 s. The host took 31% of that core in the first sample
and 7% in the second, so this is weak evidence, and we cannot explain why loading fell to 19 s.

## Everybody keeps the pace of the slowest

| the slowest cycle, in seconds | a: 24 | c: 83 | e: 188 | g: 187, full size |
|---|---|---|---|---|
| ingest | 5.9 | 8.9 | 11.6 | 16.7 |
| first iteration | 4.5 | 7.8 | 11.8 | 16.2 |
| the other 49 | 47.8 | 46.0 | 60.9 | 147.8 |
| **the mean node:** processor time in steps | 13.3 | 13.7 | 14.6 | 31.4 |
| computing, or waiting for its core | 32.5 | 29.0 | 30.8 | 69.6 |
| waiting for halos | 13.9 | 14.0 | 19.3 | 17.3 |
| for copies, and for the commit | 1.0 | 9.7 | 21.8 | 75.2 |

A node's own work does not grow with the cluster. Its waiting does. Among 188 machines, a dozen or two run
at half to three quarters of the usual speed, and not always the same ones. A fall of that
size had to last 30 samples to be believed ([journal 76](076-what-to-believe.md)), which is most of a cycle.
But waiting costs in proportion to the cluster, and relieving one node does not. So the bar now falls with
the cluster's size, to 10 samples on 188 nodes and 6 on 400.

The mean cycle went from 82 s (d) to 75 (e), with 50 plans in place of 39. That includes the leader's
relief, and run f's narrow cycles, on the same code, took 68 to 90 s. So **the gain is within the noise**.
We keep the rule for its reason, and it changes nothing below 67 nodes.

**A wrong guess, again: that a wider window would absorb the stalls.** With five open iterations in place
of three, run f took 82 and 72 s, between cycles of 87, 90 and 68. At full size only two are open, and the
mean node waited 49 and 38 s for commits. With three (h) that fell to 36 and 15 s, and the cycles took just
as long. We suppose that a slow spell outlasts any window that fits. Neither change was committed.

## Machines vanished, and they were voters

A VM that vanished used to hang the benchmark. Now the other ranks go on (6e01aeb). We destroyed one in run
a, and three more were lost by themselves, in f, g and h; the one in f went 2 s before the day's own kill.
Every one of those days finished right, and no read failed.

**All three were voters that did not lead**, which four machines in 188 are, so that is no chance. We did not
find the cause, and their logs went with them. A voter that we watched had as much memory free as any
node, 2.4 GiB. It made 100 flushes a second. By their hosts' count, most VMs were at 96 to 100% of their
memory once the page cache had filled, and the leader's stays small. Our guess is that the host's own
buffers tip a voter over. It is only a guess: a fault of ours that takes gigabytes in seconds would look the
same, though no surviving node's peak shows one.

## What is left

- **Ingest and the first iteration are a quarter of a cycle.** A client sends about 40 MB/s here. And
  parcels lie unevenly: a node took 0 to 220 MB of copies in one cycle, with a median of 90, because each
  client uses 16 nodes and the copies go to their neighbours. The fullest then serve the rest for 4 s.
- A machine that returns empty is taken to be of the usual speed, though it was killed for being the
  busiest, which may well mean the slowest.
- Beyond 256 machines these tunnels are made on demand, which may take seconds. That is untested.
