# 978. A fourth check from outside, and a repair that does not end on busy machines

Status: current. The slow repair was mended later, in [986](986-repair-fell-behind-a-run.md)

Area: checks and costs

These runs check the fixes of 708 to 714 and 910 to 914, on 1c14d9c6. The machine had 32 cores and a load of 120 to 180. None gave a wrong answer, lost data or passed a node's memory.

| checker | profile | nodes | seed | requests | faults | options | violation |
|---|---|---|---|---|---|---|---|
| recorder | disk | 5 | 4041051 | 11,801 | 6 | | |
| recorder | memory | 3 | 1698070 | 9,671 | 5 | | |
| recorder | pair | 2 | 1762352 | 10,118 | 7 | | |
| recorder | plain | 4 | 3603104 | 11,465 | 6 | `--flood` | |
| audit | plain | 3 | 3729931 | 20,200 | 6 | `--flood` | |
| audit | disk | 5 | 6723145 | 13,173 | 6 | | |
| audit | memory | 3 | 2906968 | 16,975 | 8 | | |
| audit | pair | 2 | 6565870 | 13,146 | 16 | | |
| audit | memory | 3 | 5098761 | 14,550 | 4 | `--forecast`, on six shared cores | P25, P29, P42, P44 |
| audit | the default | 6 | 825640 | 15,981 | 1 | `--faults start_on_other_folders`, on two shared cores | |
| audit | the default | 6 | 653936 | 10,434 | 1 | `--faults join_during_crash`, on the same two cores | P25 |

Two more audits of 80 s ran on 4b1a0a6d, at a load of about 70. `disk` on 5 nodes passed (seed 1009045). `memory` on 3 nodes broke P25 and P28 in the way described below (seed 1689178),
although it could use every core and made seven commits a second. So the defect does not need severe starvation.

## The violations

In the table's two, `lacking_copies` did not come to rest at 0 within the audit's 120 s. The first repeats the seed of [970](970-a-third-check-from-outside.md), and the second an open defect of 924554cb (kept as c66de0b).

No node changed its status in that time, so none was in quarantine. Commits went on, at one or two a second. The count did not stand still: it rose and fell between about 25 and 155.
The load keeps making tags, forks and anchors, which need third copies. So the likely cause is that repair made copies only as fast as new ones were wanted. We did not check which copies were lacking.

Starvation is probably not the only cause. While iterations run, repair copies two blocks at a time, and rests for four times as long as each took. That is meant to spare the link.
But on a starved machine a small block's time is mostly spent waiting for a processor, and the rest multiplies that wait by five.
With the rest taken out, the first seed passed under a similar load, with 6 faults, though one repair still took 80 s. That is one run, and a seed does not fix the timing.

**Not mended here.** The rest is needed where the link is the limit (`repair_leaves_most_of_the_time_to_a_run`). The fix to try is to treat small blocks as small parcels are treated, which are copied 32 at a time with no rest.
That changes repair in nearly every simulated run, and there was no time to test it. No test shows the defect yet. It has not been looked for on a quiet machine.
