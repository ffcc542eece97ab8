# 1540. Let the planner choose twins

Status: current, with the cost model of [8500](8500-what-a-copy-costs.md)

**Problem.** On six machines of eight cores a calm cycle took 33 to 43 s, of which nodes computed for 14. Second copies were 28 of
the 31 GB on the wire. A prototype in which the second holder computes the block, as a *twin*, sent 9 GB, but lost on fast links.

## The roofline of one node and one iteration

A node runs 40 million cells, and a record has 2.3 bytes a cell.

| | copies | twins |
|---|---|---|
| on the link, each way | 93 MB, and several times that where a chain ends | about 4 MB of halos |
| its time at 250 MB/s | 0.37 s | 0.02 s |
| processor time for the second copies | 0.56 s in the tunnels alone, at 6 s a GB | 0.5 to 1 s of steps, at 13 to 26 ns a cell |
| that time on 8 cores | 0.07 s | 0.06 to 0.13 s |

On one core and a loopback of 700 MB/s, a cell's record takes 3 ns, so copies win.

## Measuring a link

The rate that a node has lately reached says little: with twins the link is idle, so it would look slow for ever. We took BBR's
answer, the highest recent rate, and fill the link now and then with echoes from four peers. The first test runs when a simulation is
created. Links capped at 10, 25 and 40 MB/s showed 8.4 to 9.2, 18 to 25 and 35 to 40 by the first plan. The rate goes in reports, and not in the ledger.

Cores are a node's processor time in steps, divided by its threads' wall time. The disk is left out of this choice, because both
holders flush the same bytes either way. It is still part of a node's speed.

## The model that failed

We first took an iteration to last as long as its busiest resource, with 70% of a link usable, and a guess at what a byte costs the
processor (commit fcf3495a). Its best plan is a mix that just fills the link. On the six machines it gained nothing (43 and 38 s):

- Copies did not overlap with steps. A node moved 3 GB in 28 s, and still waited 11 s for copies.
- Every change in costs moves such a mix. One cycle had 971 twins, then 22, then 589. The first iterations pay for fresh pages, which
  probably made steps look dear.

Now a node's time is its steps **plus** its traffic. A block then has a twin if its step is quicker than its record, which is seldom
close. Mixes remain where blocks, links or memory differ. A block that has a twin counts half, so the choice does not go back and forth.
The six machines then took 29.6 and 27.1 s, with steady plans and 6 to 8 GB on the wire. That run also had a faster step and ingest,
and its recorded commit, 5a0bbb3f, is from before this change. So it does not show what the new model gains.

## Each choice alone

Seconds for a cycle of 2 shares on four nodes and four cores, in turn, with every answer right. Other work shared the machine, and
one choice varies by 20%. Copies and twins were forced by giving the planner a false rate.

| links | model | the planner | copies | twins |
|---|---|---|---|---|
| free | sum | 7.7, 6.1, 5.6 (it chose copies) | 6.2, 5.1, 6.0 | 9.7, 7.1, 8.2 |
| 25 MB/s, with the cores shared | sum | 23.6 (it chose twins) | 24.3 | 25.8 |
| 25 MB/s | busiest resource | 17.3 | 19.5 | 16.5 |
| 10 MB/s | busiest resource | 43.6 | 79.7 | |

## Twins lie together

A lone twin needs its whole halo: the prototype's scattered twins read 19.5% of the state. So second holders are placed in groups of
a quarter of a share, even in the plan that loads the state, and a sixteenth may then move to even out the disks. Halos are 5.7 to 6.3% over
four cycles. Pairs of whole nodes would read less, but a takeover would go through one link.

After a loss the replacement receives records. The next plan keeps those holders and makes them twins. A balanced plan moved 0.39 of a
share again, and runners are within 1.5% of even without it. On the six machines a loss cost 20 s before this change; it has not been timed since.

## Backup steps

A block with a twin has none, since its second holder is computing it already. For the others, on four equal cores and free links, cycles took
5.1, 5.5 and 6.1 s without backup steps, and 7.7, 6.1 and 5.6 s with them. They tripled the rows fetched. So among equal nodes they do not pay.
We keep them, because their gain of 8% was among unequal machines ([165](165-backup-steps.md)), and that has not been measured again.

## The anchor's third copy

It is a whole record, about 2 GB a cycle on the six machines by subtraction. A third twin would cost half as many steps again, so we did not build that. The
copy takes as many bytes as before, but no longer runs at full speed while the next batches arrive. That gain was not measured alone.

## Threads were counted twice

A speed includes a node's number of threads, and measured costs were scaled by it, though processor time does not depend on threads. The
blocks of a node with half the threads looked half as costly. Costs are now scaled by the speed of one thread.

Commit 4e169917 has the switches that forced copies, twins or no backup steps for these comparisons. It is in the history, and not in the tree.
