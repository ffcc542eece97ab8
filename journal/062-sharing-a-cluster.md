# 62. Sharing a cluster

Status: current, and extended by 135

The forecast should take at most 1.25 times its time alone while 40 users run small experiments. A
node ran the steps of the highest priority first, and we supposed that this was enough. It was not.

    python -m bench --hosts ... --spare 4 --size stand-in --scenario shared --limit skip

It ran on 16 one-core AMD EPYC virtual machines, whose traffic goes through tunnels on those same cores.
Twelve had a node, and the other four had the users. A user runs a `tiny` storm for 50 iterations, reads
it, deletes it, thinks for 0 to 2 s and starts again. The shared cycle starts once each has finished one.

| | seed | calm | shared | ratio | median iteration, calm and shared | slowest experiment |
|---|---|---|---|---|---|---|
| priority for steps alone | 1 | 20.2 s | 62.5 s | **3.10** | 0.32, 1.07 s | 103 s |
| making way (2482d0e) | 1 | 19.2 s | 22.9 s | **1.19** | 0.30, 0.39 s | 48 s |
| | 2 | 20.4 s | 24.6 s | **1.20** | 0.31, 0.40 s | 65 s |
| | 3 | 20.7 s | 24.6 s | **1.19** | 0.34, 0.38 s | 59 s |
| no users in either cycle | 1 | 19.3 s | 18.5 s | 0.96 | 0.31, 0.31 s | |

Each run with users had 80 experiments. None failed, and all had the reference's bits. The storm passed
its checks of single iterations; its window through the first cycle was left unchecked.

**The margin is thinner than it looks.** In every calm first cycle node 0 was declared slow, just when
the benchmark's own check began to read on its core. Against the undisturbed second cycle of the last
row, seed 1's ratio is 1.24, and the other two would be about 1.25.

On 746a5f1, on 16 other such machines, two runs took 24.8 s against 20.9 (**1.19**) and 29.4 s against 19.2
(**1.53**). All 182 experiments had the right bits. A third run's result was not collected. We did not find what
made the second slow; its experiments were slower too, with a median of 49 s against 28.

## Why it was slow

The experiments' arithmetic was not the cost: the mean node's steps took 5.5 s of the 62.5, against
5.0 s in a calm cycle. On a node that was not the leader, the protocol's thread had 67% of the core and
the steps had 10%. Its profile was led by waking and polling tasks. Every open iteration has tasks that
look at each new ledger entry, and 40 runs with windows of six make many of both. That thread, like
the flushes, goes before any step, the forecast's too. Eight false verdicts of lateness followed.

We first suspected that each experiment compiles its model anew on every node. It does, but a whole
reference run on 8 cells, compilation included, takes 12 ms.

## What we changed

Both rules are in `coordinator/precedence.rs`. They only delay the opening of iterations.

- While a run has iterations to go, all those of lower priority share one iteration a second for each
  node. They never stop, and their rests do not count in the time by which nodes are judged late.
- Runs divide a window of 12, and get at least 1 each. A window hides the time that a commit takes, and in
  a crowd the other runs do that.

Our first try had no shared window and allowed eight iterations a second for each node. That is more
than the crowd had managed unhindered. Its first 20 iterations took 33 s, against 31 s with no rule, and we
stopped it there. The two final rules were not measured apart, and no other rate was tried.

## What is still poor

- Experiments crawl during a cycle: none ended within one, before the change or after. The rate is fixed,
  so they also crawl beside a forecast that leaves the nodes idle, or that is stuck.
- A crowd is slow even with no forecast. The first 40 experiments took about 35 to 45 s each, and the
  reference runs one in 0.15 s. The planner spreads even a `tiny` storm over eight nodes, and picks the
  same eight for all. Fewer blocks on fewer and different nodes is the next thing to try, and then
  waking only the tasks of the simulation that an entry concerns. (Since 4dc8975 a simulation's name
  picks its eight by lot; the blocks are as many as before.)
- The forecast has no precedence until it is asked to run. Its ingest took 2.2 to 3.1 s, against 1.2 s.
