# 1861. Fifty machines again

Status: current

## The question

On twelve machines, new rules for ingest, takeovers and memory took a forecast day's cycles from 39 s to about 25.
At full size each client sends twice as many rows, the storm covers several whole nodes, and one leader serves 50. Do the gains hold there?

## Two runs, on different machines

    python -m bench --hosts ... --size full --scenario forecast-day --limit skip

Every check passed in both. **The slowest cycle fell from 52 s to 30, and the target is 25.**

| seconds | cycle 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| a8693861 merged with e369182f | 28.9 | 23.3 | 29.8 | 23.9 | **30.4** |
| its ingest | 6.4 | 4.3 | 4.6 | 4.8 | 3.9 |
| its mean node's wait for halos | 2.8 | 1.9 | 7.0 | 2.1 | 7.4 |
| its iterations 26 to 29 | 1.8 | 1.5 | 2.0 | 1.8 | 2.9 |
| 84e78614 | 21.4 | 25.8 | 25.2 | **29.8** | 26.5 |
| its ingest | 5.2 | 4.9 | 4.4 | 11.4 | 6.8 |
| its mean node's wait for halos | 0.9 | 0.9 | 2.4 | 1.5 | 1.7 |
| its iterations 26 to 29 | 2.2 | 2.9 | 3.9 | 2.7 | 4.4 |

In the first run, cycle 1 paid 1,800 processor seconds more than the others, mostly for fresh pages. In cycles 3 and 5 all waited for one VM that had lost cores to its host.
The second run touches memory before the clock starts, counts such lost time in a node's speed, and has blocks of 16 MiB instead of 4. These were not timed apart.

## What is in the way

A cycle takes 4,400 processor seconds, which is 11 s of 400 cores. A cycle that meets no disturbance takes 21 to 24 s. So the rest is the tail:

1. **Ingest waits for its slowest client.** In cycle 4, thirteen of the 16 were done in 5 s. The last took 11 s, on a VM that had lost half its cores to its host,
   and went on sending to its own node. A client could give part of its batches to other nodes when they answer sooner.
2. **The lost node costs about 1 s more than in the first run.** Larger blocks are the suspect, since they did the same on six machines. Try 8 MiB.
3. **A node that is slow for under 5 s is waited for.** That cost 3 s at the end of cycle 2.
