# 8403. The long gap on one machine is its disk's rate; what a read costs

Status: current

## The gap

**Problem.** With 16 nodes and 16 shares on one quiet machine, most forecast days had a gap of 6 to 9 s between commits.

**Method.** Five days of two cycles, on 32 AMD cores, with the kernel's counters of the disk and the cores sampled every second. A process outside Stratus flushed 4 kB twenty times a second.
A sixth day had not ended after 170 s, and left no output. We do not know why.

| the longest gap, s | before iteration | written meanwhile, MB/s | busy cores of 32 | the outside flush's longest, s |
|---|---|---|---|---|
| 2.7 | 67 | 290 to 690 | 6 to 20 | 0.4 |
| 4.3 | 49 | 390 to 490 | 0.5 to 11 | 1.2 |
| 2.7 | 77 | 240 to 420 | 11 to 14 | under 0.5 |
| 3.7 | 29 | 453 to 458 | 2 to 8 | 0.4 |
| 7.1 | 32 | 430 to 715 | 0.5 to 14 | 0.5 |

**The cause.** The virtual disk writes 2.3 GB/s at times, and is then held to a flat 0.46 GB/s for tens of seconds, by something outside the machine. All 16 nodes share it.
Each node's disk was busy for nearly the whole gap. A steady iteration flushes 0.3 GB, but the new chains after a takeover or a new plan, and the anchor, are 2 GB at once. At that rate they take 4 s, which is the roofline.
The slowest 1% of reads took 2.1 to 3.0 s on those days, against 0.4 s on machines with their own disks.

**Wrong guesses.** Deleting a file of 2 GB, as the benchmark's wipe does, delayed no other flush by 0.1 s, although the file system discards. The store punches no holes.
Eight writers that kept growing their files got 0.9 to 2.4 GB/s, against 1.3 to 3.0 in place, and no flush took over 0.65 s. Both were tried on an Ice Lake machine.

**It is not ended.** Only fewer bytes shorten it. Smaller flushes would spread the same wait over more commits.

## A read

A window of 100 x 64 x 64 values, 40 times a second, from eight idle nodes on four busy Ice Lake cores, took the nodes 27 ms of processor time and the client 7.

| threads | part | what they do |
|---|---|---|
| consensus and its log | 47% | two entries on seven voters: the lease, and its release |
| the nodes' main threads | 40% | those entries, and 1.6 MB through TLS twice |
| urgent jobs | 13% | cutting one field from 6.5 MB of cells, and assembling the parts |

During a run, leases already shared entries, but each release got one of its own. Releases now wait with the leases, so readers cause at most 17 entries a second. That was not timed.
The target of 2 ms is missed. It needs a read of the newest commit that takes no lease, and goes straight to the holder.
