# 351. Wait three iterations for a silent node; a commit still needs a paused one

Status: current

All runs: 16 one-core AMD EPYC VMs, `python -m bench --hosts ... --size real-load --scenario rotating-pause`. At every commit
another node is stopped for two calm iterations, about 0.7 s. The aim is 1.5 times a calm cycle. **The change here does not reach it.** With halos
that are answered in parts, which came later, it is just met ([353](353-the-cost-of-each-fault.md)).

## Takeovers of nodes that were about to return

The timeout was one iteration, "about what a takeover costs". It rose only after two nodes had come back from longer delays, so
one or two nodes of each cycle were taken over, 0.2 to 0.3 s before they woke. The first eight iterations then took 0.9 to 1.0 s each,
and corrections of the plan followed. A takeover really costs 4 to 8 iterations ([271](271-who-takes-a-backup-step.md)).

The timeout is now three iterations. No run since has had a verdict in this scenario. A killed node is still found at once, by its closed
connection. The price is that a machine which hangs or is cut off is found two iterations later.

**This uncovered an older fault.** While a paused node is waited for, its peers report their links to it as failed. With one such peer,
either end could be blamed, and the tie went to the node that had been late more often. One seed of a scenario with paused relays
failed in a way that fits this. A link now counts only if neither end's report is overdue.

**A wrong guess:** that these verdicts were most of the distance to 1.5. Runs with them took 1.58 to 1.80 times a calm cycle, and runs
without them 1.58 to 1.78. They cost about 2 s when they happen, which is within the spread of the runs.

## Why the next node in rank does not take a paused node's copies

We logged every step, halo, copy and report of one cycle of 9c3e70b. Of its 49 iterations, 37 waited for a paused node. Each of those
took the pause, 0.68 s, and then 0.13 s on average. This is what the paused node had left to do for that iteration when it was stopped:

| it still had to | iterations | would another holder of its copies help? |
|---|---|---|
| take steps of its own, mostly one to five | 21 | No. Its second holders would have to decode those blocks and fetch their rows, which lost in [165](165-backup-steps.md) |
| receive copies, or only report, and its last step had ended under 0.1 s before | 10 | Seldom. Its own blocks had probably not been flushed and reported, so they too would need a new holder |
| receive copies, and its steps had ended earlier | 6 | Yes |

After each of those six, the next iteration took only 0.05 to 0.3 s, because the other nodes had worked ahead during the pause. An earlier
commit would mostly move the wait to that iteration. The new holder would also need whole blocks, and the paused node a new chain, both from
the runner that is furthest behind. So we did not build it. This is an estimate from one cycle's log, and not a measurement of the design.

**The cause is coupling.** In the planner's tests a node reads halos from 12 of the 15 other nodes, and holds copies for 8. At 400 nodes
it reads halos from 23. So almost every node needs something from the node that has just woken, and is itself stopped before that arrives. An
iteration escapes only if the newly paused node needed nothing, which is one time in four. The same coupling probably lets one slow
node delay all 270 ([193](193-270-machines-again.md)).

| not tried | why |
|---|---|
| Four partners in place of eight | More iterations would escape, but a kill would cost about 2 s more ([261](261-moving-blocks-within-a-cycle.md)) |
| Commit several iterations together | The scenario's pauses follow commits, so they would overlap. That would improve the figure, and nothing for a user |
| Plans with fewer neighbours | It competes with balance |
