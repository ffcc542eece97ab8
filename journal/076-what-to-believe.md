# 76. Most of what the leader saw on shared machines was noise

Status: replaced by 152 and 153

**Problem.** At real load a first cycle moved 35 to 67% of the state, and about one healthy node a
cycle was declared late. Logging each plan showed why: eleven plans a cycle, nearly all for a speed
that was undone ten seconds later. A VM's speed wanders by a quarter for that long, so twelve samples
in a row are not twelve witnesses.

All figures are for one-core AMD EPYC VMs with tunnelled links, on new seeds:
`python -m bench --hosts ... --size real-load --scenario ...`. Single iterations were checked in every
run, and the window through the first cycle in one run of each scenario.

## Speeds

| 16 machines, two cycles, one run each | cycles | state moved |
|---|---|---|
| any change of 15% is followed (07a7e96) | 59.9, 52.4 s | 66, 33% |
| only a change by 2.2 times is followed | 49.1, 46.6 s | 26, 2% |
| a halving at once; a smaller fall after 30 samples, a rise after 60 (71fe542) | 41.8, 42.6 s | 15, 4% |

The last row also has a better planner and codec, so it does not show that it beats the second. We keep
it because a lab whose machines really differ by half would otherwise wait for them for ever. A version
between the two, which believed a fall at once and only a rise late, took 49.7 s and made five plans.

**A link was judged by its queue.** An answer's time included its wait behind earlier answers, so a
link that was just full looked twenty times too slow, and healthy again once it had shed its work. Time
is now counted once (7f2b04d).

## Verdicts

| what happened | now |
|---|---|
| a busy node looked stopped | the system says which it was ([journal 75](075-full-size.md)) |
| reports were late all over | a silence that two nodes came back from is waited out for 30 s |
| a choked link fell silent, came back, and was given work again | a second silence starts a probation |
| of two that could not reach each other, the higher id was benched | the one that has been late more often is |
| a congested network dropped links here and there | three quarrels with no node in common add 15 s of patience |
| a slow disk came back to a whole share, behind its old writes: 7 s each time | it comes back once they have ended, to a twentieth |
| uploads that had gone elsewhere queued at that disk, up to 1.4 GiB | they take turns, 16 MiB at a time: 0.6 GiB |

No node was declared late in ten calm cycles on 16 machines, three on 24, or twenty in a row on 8.

With *every* link at 100 Mbit/s, in packets of 60 kB, the queues hold few packets and connections go
silent for seconds. Before the last rule on quarrels, that run had 44 verdicts of a cut and no tenth
commit after four minutes. After it, the cycle took 415 s, with 12 wrong verdicts and 1.3% of the work
repeated. The bytes alone would take about 120 s. What is missing is a bound on how many connections
send at once.

## Where that leaves the stragglers

16 machines, three runs each. The first three are on 8c32395, each against the calm cycle before it.
The last two are on 71fe542, slow from the start, against one calm cycle of 41.8 s. Calm cycles
themselves ranged from 38.9 to 45.1 s.

| | cost | aim |
|---|---|---|
| one node at a tenth of its speed | 11, 22, **25%** | 15% |
| the busiest node paused for 60 s | 3.8, 8.0, **11.3** iterations | 5 |
| another node paused in every iteration | 81, 91, **93%** | 50% |
| one disk at 5 MiB/s | 3, 6, 13% | 15% |
| one link at 60 Mbit/s | 15, 17, **25%** | 15% |

Losing one machine of 16 costs 7% by itself. After the long pause no iteration took over 2.4 s, so
most of its cost is running on 15 machines while they repair. If the machine with the slow link also
hosts a client, ingest alone takes 24 to 28 s.

**A wrong guess: that a wider window would hide the rotating pause.** With six open iterations in
place of three it cost 85%, against 72% in two runs of the same code (neither was committed). Nearly
every commit takes just as long as the pause. When a paused node wakes, the next to be paused is almost
always its neighbour, and still owes the blocks along their border. So pauses cannot overlap, however
far the others may run ahead. On 64 nodes, where few are neighbours, they do. A paused leader is also
replaced, and its heir has yet to learn patience: that is most of the 11 or 12 verdicts of each run.
