# 47. What separate machines showed that one box had hidden

Status: replaced by 187

**Why.** On one box an idle node lends its cores and a byte moves at the speed of memory. These are the
first runs at real load on separate machines, before any tuning for them, to see what that hides.

**Machines.** One-core VMs with 4 GiB, linked through tunnels that use the same core. The floor is set
by the link, at about 75 MB/s a machine: their disks overwrite at 3 GB/s. About 15% of the core was
stolen by the host, and a busy node got about half of it. Processors differ between machines. One run
each; the windows of every finished run were right.

```sh
python -m bench --hosts a,b,c --rank 0 --cluster cluster --dir /scratch --size real-load
```

| | `calm`, 8 (65871e8) | `calm`, 24 (f940fc5) | `forecast-day`, 24 (f940fc5), 2 cycles |
|---|---|---|---|
| cycle | 85.1 s | 82.8 s | 169 s, then 117 s |
| commit floor | 64.1 s | 63.6 s | the same |
| ingest; first iteration | 3.5; 11.9 s | 9.0; 8.0 s | 11.0; 6.0 s |
| median iteration; slowest | 1.20; 5.2 s | 1.26; 2.7 s | 2.5; 35 s |
| mean node's arithmetic | 25 s | 18 s | 19 s |
| busiest over the mean: arithmetic; flushes | 1.16; 1.18 | 1.31; 1.22 | 1.29; 1.17 |
| halo an iteration, over the input | 0.32 | 0.33 | 0.45 |
| migrated, in whole states | 3.8 | 3.3 | 10.2, then 4.4 |
| observations fetched, over the input | 6.1 | 6.8 | 23 |
| nodes declared late | 6 | 4 | 71 |
| largest node's peak memory | 1.3 GB | 1.1 GB | 2.4 GB |
| reads: failed; slowest 1% | | | 0 of 11,432; 1.9 s |

The good news is that a calm cycle costs the same on 24 machines as on 8. The rest is a list of faults.

1. **Moving is dear.** A machine's share of the state takes over a second on these links, as long as an
   iteration. The state moved more than three times over in a calm cycle, and the first ten iterations
   took 36 s on 8 machines, against 11 s for the next ten.
2. **Lateness feeds itself.** A node that takes over blocks must fetch them, looks slow, and is declared
   late in turn. The 35 s stall began 6 s after the killed node was declared down: six healthy nodes were
   declared slow in one tick, and the leader, late itself, handed over three times.
3. **The slow node was given work again and again.** It took 25 steps in the first cycle, and fetched
   1.5 GB for them.
4. **A second of silence threw away 32 iterations.** `forecast-day` on 8 machines was stopped, unfinished,
   after four minutes. With one disk lost, a living holder was silent for a second, so the coordinator
   went back to the anchor at iteration 0, twice.

Each is a policy that is cheap where bytes are free. Any decision to move or recompute has to be
weighed against what it costs on the links that the cluster really has.

[Journal 4](004-when-to-take-over.md) has what was changed, and the figures afterwards.
