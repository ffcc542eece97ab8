# 1492. Trying to break the rules for voters and racks

Status: current

Area: checks and costs

**The problem.** Both designs were new, and had been tested only by their authors. The simulator models consensus, so the real crate had seldom met a rack.

**Found.**

| sequence | result | outcome |
|---|---|---|
| The founder's first copy, beside an empty folder | a second cluster | open, [1491](../1491-the-founders-first-copy-beside-an-empty-folder.md) |
| Racks of 5, 1 and 1 lose the two lone disks | two of three voters gone, and the cluster with them | P44 and P50 contradict each other here. Data wins, which takes four voters |
| Racks of 4, 2 and 2. The third is down, and a voter of the second drains | the drain waits until a machine of the third starts | a known issue |
| Racks of 4, 2 and 1, likewise | the same, under a floor of three voters | it took 1 s under a floor of two |
| One of four or six machines, or two of seven, are off for 10 s. A power cut then destroys one other disk of four, or two | `declare-lost`, which would not be needed without the demotion | a limit, in `limits.rs` |
| A cut leaves four voters of five to seven for 10 s, and then moves to two of those four | most machines reach each other, and wait | a limit, in `limits.rs` |
| Two labels (by reading) | a lone machine had to hold everything; five machines could have three voters | fewer than three labels are ignored |

The drain waits because learners that are down fill their seats, and the floor of four keeps the draining voter. A third vote for the large rack would end the wait,
but an entry could then commit in that rack alone.

**Bad disks at the moments of a demotion.** `churn.rs` silences and restores voters, waits until about when a vote changes, and then spoils as many disks as the model allows.
389 seeds from 1,491,000,000 and the 106 default ones lost nothing. Of the 389, a declaration was needed in 14 of 79 with three voters, 0 of 78 with four,
10 of 77 with five, 3 of 78 with six and 1 of 77 with seven.

**Upgrades from format 8,** on real nodes. Five (twice), six, seven and eight machines started without one old voter, and three with a voter that had been recorded as absent.
Each then had four rolling restarts, with 0 to 0.7 s between a kill and its start, and drained down to two machines. Every drain ended, and the old commit kept its bits.
Four machines without one of their three old voters waited, and named it.

**The outside recorder,** 120 s a run. It was changed to expect a vote on every machine, and was given three faults that destroy or cut off a rack.

| seed | nodes | faults | requests | violations |
|---|---|---|---|---|
| 939905760 | 4 | 11 | 10,550 | 212 of P23 |
| 370612762 | 4 | 5 | 10,058 | 0 |
| 413279830 | 2 | 11 | 11,964 | 0 |
| 1056595423 | 2 | 10 | 11,603 | 0 |
| 786840691 | 5 | 6 | 7,833 | 0 |
| 447456229 | 7 | 2 | 9,188 | 0 |
| 218027744 | 7 | 10 | 10,688 | 0 |
| 820900056 | 9, in three interleaved racks | 6 | 6,038 | 0 |
| 1043144137 | the same | 7 | 8,026 | 0 |
| 738382246 | 9, in three racks with no labels | 5 | 7,037 | 0 |
| 177185508 | 7, in racks of 4, 2 and 1 | 7 | 8,102 | 0 |

The violations were the recorder's. To leave two machines of four it killed one voter and every non-voter, which is now one machine. Three were left, and rightly acknowledged batches.
The second run kills two, 10 s apart.
