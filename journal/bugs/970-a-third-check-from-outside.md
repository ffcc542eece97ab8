# 970. A third check from outside

Status: current

Area: checks and costs

The recorder of [850](850-checking-the-promises-from-outside.md) and `make audit` made 35 runs on 2 to 100 nodes, with 531,313 requests and 250 faults.
None gave a wrong answer or lost data. The machine had 32 cores and a load of 110 to 250, so a run of 130 s (70 s for the last three) had few faults: that on 100 nodes had three.
Every seed was fresh, but for one that was repeated.

The chosen faults were those behind the bugs of 0.2.0: reads that fail or hang, a blocked log, a hung thread, unfinished drains, a closed port, lost large packets,
absent voters, old copies and flipped bits under running nodes, repeated declarations, and old or empty disks at changed addresses.

| commit | checker | profile | nodes | seed | requests | faults | options | violation |
|---|---|---|---|---|---|---|---|---|
| 570cfa8e | recorder | plain | 100 | 4358117 | 12,245 | 3 |  |  |
| 570cfa8e | audit | plain | 24 | 7736572 | 17,432 | 7 |  |  |
| 570cfa8e | recorder | plain | 3 | 1177200 | 14,818 | 14 | chosen faults |  |
| 570cfa8e | recorder | pair | 2 | 9300657 | 9,391 | 10 | chosen faults |  |
| 570cfa8e | recorder | plain | 5 | 7385490 | 13,569 | 9 | chosen faults |  |
| 570cfa8e | recorder | shared | 6 | 8520485 | 8,948 | 6 | `--early-drain` |  |
| 570cfa8e | recorder | disk | 5 | 7767046 | 13,478 | 8 | `--forecast` |  |
| 570cfa8e | recorder | memory | 3 | 6964636 | 14,715 | 9 |  |  |
| 570cfa8e | audit | pair | 2 | 2129906 | 17,698 | 8 |  |  |
| 570cfa8e | audit | disk | 3 | 5903472 | 24,450 | 11 | `--flood` |  |
| 570cfa8e | recorder | plain | 4 | 8267552 | 10,425 | 6 | `--flood` |  |
| 570cfa8e | audit | shared | 10 | 8777291 | 20,525 | 11 |  |  |
| 570cfa8e | audit | memory | 3 | 5098761 | 35,673 | 4 | `--forecast` | see below |
| 570cfa8e | audit | plain | 5 | 8077109 | 16,230 | 6 | `--early-drain` `--forecast` |  |
| 5a47480c | recorder | plain | 24 | 4924984 | 7,148 | 10 |  |  |
| 5a47480c | recorder | disk | 3 | 7156281 | 20,729 | 7 | `--flood` |  |
| 5a47480c | audit | disk | 5 | 8937185 | 18,124 | 4 |  |  |
| 5a47480c | recorder | memory | 5 | 8732188 | 10,557 | 4 | `--forecast` |  |
| 5a47480c | recorder | plain | 5 | 1932577 | 12,268 | 8 | chosen faults |  |
| 570cfa8e | audit | memory | 3 | 5098761 | 33,475 | 5 | `--forecast` |  |
| 5a47480c | recorder | pair | 2 | 8453284 | 9,971 | 9 |  |  |
| b41d2e92 | recorder | shared | 10 | 7038905 | 8,098 | 8 |  |  |
| b41d2e92 | audit | plain | 3 | 7974441 | 22,597 | 8 | `--flood` |  |
| b41d2e92 | recorder | plain | 7 | 9973124 | 11,154 | 7 | `--early-drain` `--forecast` |  |
| b41d2e92 | audit | plain | 11 | 9172380 | 30,358 | 7 |  |  |
| 16b45219 | recorder | plain | 5 | 1598682 | 10,829 | 6 | chosen faults |  |
| 16b45219 | recorder | pair | 2 | 1208904 | 11,197 | 6 | chosen faults |  |
| 16b45219 | recorder | plain | 3 | 9057932 | 12,140 | 4 | chosen faults |  |
| 16b45219 | recorder | pair | 2 | 9945861 | 15,480 | 8 |  |  |
| 16b45219 | recorder | plain | 5 | 1481574 | 13,594 | 8 |  |  |
| 16b45219 | recorder | plain | 4 | 6451180 | 14,650 | 10 | chosen faults |  |
| 16b45219 | recorder | disk | 3 | 9120495 | 13,576 | 4 |  |  |
| a9ffb8af | audit | plain | 3 | 3777206 | 7,919 | 8 |  |  |
| a9ffb8af | recorder | disk | 3 | 3646984 | 10,456 | 4 |  |  |
| a9ffb8af | recorder | plain | 5 | 6999749 | 7,396 | 3 |  |  |

## The violation

In seed 5098761 a disk of about 1 GB was emptied, and its repair had not ended after the audit's 120 s. That is counted against P25, P29, P42 and P44.
`lacking_copies` fell from 5,186 to 306 in 70 s, and stayed near 200 for the last 30 s. Commits went on throughout, and every other check of the run held.

The likely cause is the machine. Repair copies large records for only a fifth of the time while iterations run, and the run shared six cores with two other audits and a build.
Commits too fell from 17 a second to 2 while the repair lagged. An earlier repair of the same run took 110 s.
Nothing was changed. The seed held when it was repeated, which shows little, since a seed does not fix the timing. It has not been run on a quiet machine.

## The test of a step's memory

`test_a_step_waits_for_the_memory_of_another_users_step` ([690](690-idle-workspaces.md)) passed 100 times of 100 on b41d2e92, three at a time under that load.
