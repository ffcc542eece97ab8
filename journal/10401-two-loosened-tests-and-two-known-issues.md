# 10401. Two loosened tests, and two known issues that had no test

Status: current

## The tests that [9900](9900-an-outside-check-of-reads-rooms-and-faulty-machines.md) found weaker

Both have their first form again, beside the newer one. Both failed.

| test | what it showed | the change |
|---|---|---|
| `uneven_nodes_become_even_*` | an imbalance of 1.14 where it allows 1.08. A relief stopped as soon as a node was just under the threshold | a relief that leaves no node late goes on with those that are nearly so |
| `a_machine_that_returns_empty_*` | one seed of six gave the machine 0.61 of a mean share, where it allows 0.6. Its least share was a part of its own speed, although its link sets the limit | that speed counts as no more than the mean |

In the model of [10400](10400-starved-machines-are-left-out.md), the first change shortens a cycle on 50 machines by 0.2 to 0.3 s, and moves about 200 of 2,400 blocks in place of 105. It was not timed on machines.

**A wrong first try** used the lower threshold whenever any node was late. The other nodes then took the receivers' room and the links, and a machine at a quarter of its speed was relieved later:
`nobody_waits_while_a_starved_machine_works_through_the_window` failed. That scenario also fails on its seeds 12 and 14, with the same times before and after these changes: 1.96 and 1.85 calm times, where it allows 1.8.

## The false alarm

[9601](9601-samples-and-doubt.md) inferred that a new leader computes right iterations again if they were divided anew before its election. A scenario now shows that, in its first world.
It is not fixed. The new leader cannot confirm what those steps have read, and the earlier plans would have to be in the ledger. It costs one window, and only after three nodes and the leader were lost together.

## The stall on tight disks

[8501](8501-sixteen-shares-on-small-disks.md) saw disks fill on an overloaded host, and two days that had not ended after 200 s. **We could not reproduce that** at b936f540.

`python -m bench --nodes 12 --shares 2 --disk 225MB --retention 0 --scenario forecast-day --cycles 2` has the same disk for each cell as sixteen shares on 24 GB.
It ran with seeds 1 and 2, on four cores of a Zen 5 whose load average was 150, with the nodes' folders in memory. Its cycles took 14 to 21 s, no iteration took over 0.9 s, and the answers were right.
Twelve real machines have ended such a day too ([9403](9403-two-and-sixteen-shares.md)). So the row has left the known issues. The one day of [8403](8403-the-long-gap-on-one-machine.md) that did not end left no output, and stays unexplained.
