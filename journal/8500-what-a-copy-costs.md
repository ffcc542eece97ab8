# 8500. What a copy costs

Status: current

**Problem.** Four nodes of eight cores on one machine chose twins for 92% of their cells. The model of [1540](1540-twins-by-cost.md) added a record's time on the link to the node's time,
as if it stopped every core, while a twin's step was divided among all cores. So it chose twins below about 0.15 GB/s a core, and loopback tests at 1.2 to 2.9 GB/s.

## The roofline

A calm cell's step and record take 12 to 25 ns. Its record has about 2.3 bytes over a cycle. On loopback a byte costs about 1 ns, so a copy is five to ten times as cheap as a twin.
Between AMD VMs (family 25), links carried a median of 150 MB/s and took 2.1 cores for it. A copy then costs 32 ns, and twins are right.

## The model

- A byte takes processor time: two cores divided by the link's tested rate, or one core on loopback. A tunnel's time is in no node's account, so the number of cores is a constant.
- Time on a wire counts by a smooth maximum with the processors' time, at half the tested rate. Loopback has no wire.
- The first record of a cycle and its anchor, about 1.5 raw states, count in full. On 50 machines the last commit waited 3 s for such records.

| option | verdict |
|---|---|
| multiply a loopback's rate by the cores | mends one host only |
| call a link unlimited if its test kept a core busy | on paper, a tunnel at 430 MB/s could pass for unlimited |
| the busiest resource alone | failed in 1540 |
| this model without its third rule | twins for 97, 96, 85, 67, 30, 4 and 0% of the cells at 150, 300, 430, 600, 1,000, 1,500 and 2,500 MB/s, on eight cores |

Twins used to stay when links seemed five times as cheap. Now they stay at twice, and go on fast links. That is the point of the change, and the planner's test says so.

**Measured,** with `--nodes 4 --shares 16` on 32 quiet AMD EPYC cores, in turn. The newer commit also has the first changes to the step and the record.

| | 7741e765 | a5095537 |
|---|---|---|
| cells computed twice | 20, 92, 92% | none |
| processor s | 320, 452, 424 | 257, 250, 261 |
| cycle, s | 23.2, 23.6, 23.1 | 10.6, 11.1, 10.5 |
| peak memory, GB | 5.6, 7.4, 7.4 | 4.1, 3.8, 4.0 |

Links of 400 to 2,500 MB/s, where plans are mixed, have not been timed.

## Repeated triggers: no gain

In the planner, a row is triggered 1.39 times for the stand-in on 8 nodes, 1.20 times at full size on 50, and 1.35 times on 200. Twins add 0.2.
We guessed that the limit on a block's size, or the tolerance of the balance, made needless cuts. It was wrong.

| 8 nodes of one thread, mean of four storms | triggers a row | busiest node's work |
|---|---|---|
| as it is | 1.385 | 0.726 |
| blocks of up to 0.6 of a share, not 0.28 | 1.367 | 0.726 |
| a tolerance of 5%, not 2.5% | 1.357 | 0.737 |
| both | 1.340 | 0.737 |

With eight threads neither changes anything, since a dense block must be shorter than a thread's share. Fewer repeats need several threads in one block's step. That would save about 4% at full size.

## A margin for slow nodes

At full size, a machine that lost half its cores to its host was last in 15 to 29 iterations of each cycle, although its share matched its mean speed. Too large a share delays all nodes, and too small a one idles one.
So a node below 0.85 of the usual speed has its share cut by the same factor again, by at most 40%, and for at most 2% of the cluster. Its gain has not been measured.

In seed 3 of the relief's scenario, one of six equal hosts ends the first cycle at the lowest speed, and regains its share within the next. We have not found why.
The other nodes are then late, and give up twins. So the scenario repeats its first cycle until no speed is below a half.
