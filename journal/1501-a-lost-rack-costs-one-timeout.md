# 1501. A lost rack costs one timeout

Status: current

**The problem.** One lost machine cost little, and a lost rack cost much more than its share. Each cause was a rule that assumed single faults.

| staged on real nodes | before | the rule now | after |
|---|---|---|---|
| 12 of 42 nodes fall silent | no commit for 11 s: any 12 overdue reports were taken for the leader's backlog | a backlog needs more overdue nodes than the largest rack and the usual faults explain. Without labels a rack is a third | 1.1 s |
| a voter returns after 40 s | ignored for up to 30 s: each new call reset the count of silence | a cancelled call leaves its connection in doubt until the callee is heard in a later tick | 0.9 s |
| a switch is mended after 30 s | commits stopped again, on connections that TCP had backed off | the same | a gap of 0.3 s |
| the leader changes every 8 s | a destroyed node was never repaired | each voter notes when it learned of a silence, and counts on from there when it leads | down in time |
| a power cut leaves too few voters | other nodes named no machine, or passed the health check | a voter gives its reason with each refusal to lead, and any node repeats it | |

The mended switch still gave three false verdicts. Nodes that had been down reported links that had failed during the cut, and the leader had forgotten their absence. A join now counts as one.

**Not chosen.**

- *The time of a silence in the ledger.* The ledger has no clock, and counting ticks would add entries. A voter's own clock is enough, since a wrong time costs only an early repair.
- *A node asks the voters when its health is checked.* A thousand nodes that start would each connect to every voter. The refusals are sent anyway.
- *Any received byte ends a connection's doubt.* This was built first. Bytes that were sent before the cut can be read after the cancellation, which its test showed.

**The leader's rack.** `python -m bench --nodes 12 --racks 6 --shares 1 --rack leader`, on four cores of a busy machine, one run each.

| scenario | calm cycle, s | with the fault | longest iteration |
|---|---|---|---|
| `lost-rack` | 14.2 | 14.0 | 0.7 |
| `cut-rack`, while a new leader waited its usual timeout (its readers did not work) | 17.4 | 20.9 | 3.5 |
| `dark-rack` | 16.9 | 18.6 | 4.0 |

A new leader now waits only the least timeout for nodes that it has not heard, if iterations are open: they have already waited through the election.
Its verdict came after 0.8 s in place of 1.5 s. The rest of the 4.0 s was not traced. In the cycles in which the rack returned, no iteration took over 0.9 s.
On one machine a lost rack leaves its cores to the others, so these runs show the pause and not the lost capacity.

**Repair.** On six machines, iterations took 2 to 5 s while a lost node was repaired. Two copies at once, each resting four times as long as it took, use two fifths of a link's time.
A lost third copy now rests 19 times as long while a forecast iterates, and goes on at once when it stops. The gain was not measured on separate machines.
Resting also while batches arrive made an idle cluster's repair much slower, since a run counts as prefetching long after its last batch. So no lost copy rests for batches.
