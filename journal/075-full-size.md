# 75. The first cycle at full size ran every machine out of memory

Status: replaced by 187

**Why.** Two billion cells and 300 million observations had never been run. On 40 machines each node
has ten times the real load, 806 MB of state, in only twice the memory.

**Machines.** 40 two-core AMD EPYC VMs with 8 GiB, linked through tunnels that use the same cores.

```sh
python -m bench --hosts a,b,c --rank 0 --cluster cluster --dir /scratch --size full --floor-iterations 5
python -m bench.check result.json
```

| | first try | second | third (fa33519) |
|---|---|---|---|
| cycle | **no commit** | 372 s | **340 s** |
| commit floor: slowest; median machine | 522; 367 s | not measured | 1,198; 489 s |
| ingest; first iteration; median iteration | | 14.9; 28.1; 5.95 s | 14.0; 30.5; 5.64 s |
| largest node's peak memory | 37 of 40 killed at 7.4 GiB | 5.7 GiB | 4.8 GiB |
| disk, a node | | 11.5 GB | 11.0 GB |
| migrated, in whole states | | 4.0 | 0.33 |
| nodes declared late | dozens | 4 | 3 times the same |

The first two were working copies on the way to the third. Both finished runs passed every check. The
floor is five iterations scaled to fifty, and is set by the worst link; one was bad in the third run.

## What went wrong

**A busy node was taken for a stopped one.** A process that is stopped most of the time shows it by
late timers. So does one whose thread is receiving 300 MB of observations. The rule had an excuse for
that, "some chore has *finished* since the last timer", which held at real load and failed here, where
timers are rechecked faster than chores finish. A node was benched, its partners fetched its share as
well, and they were benched in turn. An open iteration never takes a node back, so the shares only
grew.

Guessing from inside cannot work, and the system knows: it counts how long a thread has run or waited
for a core. That time is now taken off a timer's lateness (5d7b183). On 40 machines the false verdicts
of this kind went from dozens to none. Verdicts of slowness are also rationed, to two and a 32nd of
the cluster, so that the next wrong guess cannot run away (7f2b04d).

**Nothing bounded the memory of open iterations.** At real load a node peaked at nine times its state,
and ten times that does not fit in 8 GiB. Three things went (f3f454c):

| what | before | now |
|---|---|---|
| a record's bytes | kept until its iteration committed | until it is flushed and its copy fetched |
| earlier iterations, to code against | always three | newest first, within half of the node's memory |
| a parcel in use | evicted, and loaded again beside itself | stays |

The peak at real load fell from 0.64-0.79 GiB to 0.50-0.57, at no cost in time that we could see. Fewer
earlier iterations mean larger records; but only the node that is short pays, and only while it is.
Lowering the window for everybody would have paid for the worst node's worst moment all the time.

**Every plan moved a quarter of the state.** The planner freed all blocks below a fixed part of a
node's share, to let them merge. With 205 blocks a node, that was all of them (fixed in 4dc8975).

**The loaders queued at one node.** Client i sent every nth piece, and neighbouring pieces share a
node, so all clients visited node 1, then node 2. Each now sends one stretch: 35 s for 32 GB.

## 400 machines: not run

We could not get them. One change was made for them, and is untested on separate machines: every node
asks for rows from every parcel, which would take 160,000 connections. A parcel's holders are now
neighbours in the ring, and above 64 nodes each node asks only every third (fa33519).
