# 9200. Relief within the open iterations

Status: current. It replaces the rules of [1870](1870-relief-within-a-cycle.md), the second rule of [8402](8402-a-machine-that-is-slower-than-its-speed.md), and the copies after a loss of [1761](1761-a-takeover-uses-every-link.md). [12401](12401-the-planner-fed-on-its-own-mistakes.md) gives moves a budget, and keeps dense blocks out of the open iterations.

**Problem.** On 50 machines (Zen 4), the iterations of a cycle took 25.7 to 34.3 s, and the mean node had steps to take for about 21 ([8000](8000-where-a-full-cycles-time-goes.md)).
The logs show three things.

- Machines differ lastingly by a factor of 1.2 to 1.3, as a standard deviation. From second to second each varies by 1.13, but that is mostly noise: its correlation is 0.3 after one second and 0.1 after three.
- In the middle of a cycle, nodes are due for over 90% of the time. The loss comes in bursts: the first seven iterations took 7 to 8 s in place of 3, and a node that slows costs as much again.
- A relief changed only iterations that were not open. Balanced nodes are one or two iterations ahead of the commit, so a node that slows has four or five more to work through before any move helps. At a third of its speed that takes 5 s.

## A model of the cycle

The simulator would need about two million events for one such cycle, and its small grids get other plans. So we wrote a model that takes the real planner's plan at full size.
It follows every step, halo, record, link and disk in ticks of 5 to 8 ms. A byte costs both ends 8 ns. The busiest node is killed at iteration 25.
Five cycles replay each machine's pace and disk stalls from the logs, and seven draw them, with three starved machines and one stalled disk a cycle. With the old rules, it gave 25.9 s for a cycle whose logs have 25.7.
It has no anchor, and it is too kind to the two cycles that were worst in the logs.
`crates/planner/tests/planning/cycle_model.rs` is its core, around the real relief. It leaves out the kill, the stalls, the replay and the variants that lost.

Each figure is the mean of those twelve cycles. The steps alone need 20.8 s. Differences of under 0.4 s are noise.

| rules | s | GB |
|---|---|---|
| no relief | 33.3 | 13 |
| the old relief | 27.2 | 23 |
| with a window of 12, or of 50 | 28.1, 32.9 | 24, 13 |
| with halos from whichever holder is first | 26.6 | 24 |
| with stand-ins that are twins | 27.0 | 20 |
| and late nodes replaced by new twins, twice a second | 26.6 | 18 |
| **and moves within the open iterations** | **23.6** | **17** |
| that, with a window of 12, or of 50 | 23.1, 23.2 | 17, 16 |
| that, with halos from whichever holder is first | 23.6 | 18 |

These are from a later run with coarser ticks, in which the chosen rules took 24.3 s. Each row changes one thing.

| change | s |
|---|---|
| only dense blocks move | 27.7 |
| no wider window while a disk stalls | 25.3 |
| a stalled disk is taken over after 2 s or 1 s, and not 4.3 | 26.2, 25.6 |
| rows take 0.7 s to come, and not 0.25 | 25.1 to 25.9 |
| only the steady pace counts, or only the recent one | 25.0, 24.3 |
| a period of 0.25 or 1 s; a threshold of 5% or 15%; a horizon of 12 or 50 iterations; half or twice the payback | 23.9 to 24.6 |
| steps are twice as fast: the old relief, the new, and the new with stand-ins that receive records | 17.1, 15.3, 16.0 |

With steps 1.3 times as fast and no stalled disks, the chosen rules took 19.3 s against a floor of 15.9. A pace that follows the last second more closely gave 19.1 to 19.8, and sent more bytes.
Halos from the first holder, dense steps before a twin's earlier ones, and a window of nine each gave 19.2. None was built.

So the delay of a move matters, and the thresholds hardly do. Dense and twinned blocks now share one threshold and one payback, and the rule that took over an overdue node is gone.
So is the margin for slow nodes of [8500](8500-what-a-copy-costs.md), whose gain was never measured.

**Not built: a late twin that takes records.** A record costs its receiver 8 to 16 ns a cell where the step costs 20, and the link of a starved machine is slow too. To compute again, it would have to decode the chain.

## The rules

- `Decision::Move` gives blocks other holders from an open iteration on. Every task is a pure function, so nothing has to be agreed: the former holder's receipts still count, and such a commit lists its blocks' digests.
- A node that gains blocks starts their tasks beside its others. One that loses some begins the iteration again, and keeps the halos that have arrived.
- A twinned block stays twinned. The holder that stays sends the state, which is about 14 bytes a cell once. A new chain of records took 24, then 1.2 in each iteration, and the anchor.
  So a takeover no longer loads the links, which had made the next node slow ([8501](8501-sixteen-shares-on-small-disks.md)).
- A dense block moves a little later than a twin, since its neighbours would wait for its rows.
- However many nodes are lost, the plan keeps its blocks until the cycle ends. A node that returned just as another was lost used to count as a newcomer, and the open iterations were divided anew.

## Why an equal machine got 5% of its speed

A node's work was counted as cells plus weighted observations, and within a run's first cycle the weight was the planner's guess. In that scenario an observation costs nine times the guess, so the node with the storm seemed slow.
Any model whose trigger differs from the storm's would do the same. The weight is now fitted to the steps of each commit, and the first relief waits for one.
**A wrong first try** fitted it to the open iterations. Those have six steps of each calm block and none of the dense block that holds them up, so the weight fell to nothing.

## Twelve machines

The question: do real moves arrive in time, and do they pay when a machine is starved? One box has no links.
Twelve Zen 3 machines ran forecast days of two cycles with 96 shares, in turn. In each cycle a real-time process took 60% of the cores of two machines for 8 s, from iterations 6 and 33. The sampled iterations were right.

| in the order of the runs | a cycle less its ingest, s | on the wire, GB |
|---|---|---|
| new | 31.1, 37.2 | 19, 24 |
| before | 36.4, 37.0 | 26, 31 |
| before, with a second storm | 30.1, 33.7 | 20, 25 |
| new, with that storm | 29.1, 30.5 | 19, 21 |

That is a gain of 2.3 s, or 7%, from only four cycles of each. In the new build's worst cycle another machine fell to a tenth of its pace by itself.

## Fifty machines

A forecast day at f863eef8 took 28.0, 41.0, 46.5, 48.8 and 49.9 s (Zen 4), against 31 to 40 s for 18f751ad on other machines of that kind. That build also had cheaper and larger records, so the relief was not measured alone.
The first cycle's iterations took 21 s, and its kill no gap over 1.3 s. The later cycles were lost to disks that stalled or filled, and to this fault:

**A verdict during ingest made a wholly new plan,** five times in one cycle. Each changed about 2,000 of 2,360 blocks and wasted what had been prefetched, and that first iteration took 9.9 s.
Now a plan with twins is kept once nodes prefetch under it, unless another is a quarter faster. A lost node's blocks fall to their reserves, and one that returns waits for the next cycle. A scenario shows that. It has not been timed.

## What is left

- A stalled disk holds up the commits for 4.4 s before its takeover, and the window hides about half of that. Where disks are tight, it cannot widen.
- A starved node's pace is believed only after a second or two. On twelve machines its neighbours waited for its halos meanwhile, and one or two blocks moved in each relief.
- Copies of dense blocks do not move, so a starved link can still hold up a commit.
- Where blocks have no twins, open iterations can still be divided anew. A block that stays then has a record whose inputs were other blocks, which the leader takes for a wrong result. It costs those iterations once more.
  A scenario at 3a77aa5e showed that in two worlds of six. At 947fde3c it showed it in none of 100, since [the check now accepts an earlier plan's blocks](9601-samples-and-doubt.md).
