# 1344. The sixth check from outside

Status: current

Area: checks and costs

35 runs on fresh seeds made 483,396 requests beside 274 faults, on 2 to 100 nodes. None gave a wrong answer, lost data or passed `--memory`.
**One broke P25, P42 and P45**, which is now a known issue ([1343](1343-a-copy-from-before-a-restore.md)).

The faults went on for 130 s, three runs at a time on four cores. On 30 and 100 nodes they went on for 200 s, on 32 busy cores.
The nodes of the last six runs also had [1341](1341-a-compiler-that-did-not-read-could-not-be-ended.md). Later changes are not covered.

| commit | checker | profile | nodes | seed | requests | faults | options | violation |
|---|---|---|---|---|---|---|---|---|
| d22336c3 | recorder | pair | 2 | 1065695 | 7,473 | 11 |  |  |
| d22336c3 | recorder | memory | 4 | 6544676 | 9,095 | 4 | `--flood` |  |
| d22336c3 | audit | memory | 5 | 9751312 | 14,380 | 5 | `--forecast` |  |
| d22336c3 | audit | disk | 5 | 4999927 | 22,976 | 8 |  |  |
| d22336c3 | recorder | plain | 11 | 1064340 | 5,364 | 5 | `--forecast` |  |
| d22336c3 | audit | shared | 10 | 7473076 | 10,125 | 5 |  |  |
| d22336c3 | recorder | plain | 7 | 6335940 | 4,788 | 5 | `--early-drain` |  |
| d22336c3 | audit | plain | 4 | 2903481 | 10,243 | 4 |  |  |
| d22336c3 | audit | memory | 3 | 1466430 | 10,516 | 7 |  |  |
| d22336c3 | recorder | plain | 4 | 6366833 | 8,161 | 3 | `--flood` |  |
| d22336c3 | audit | leases | 5 | 3164834 | 13,126 | 8 |  |  |
| d22336c3 | audit | tight | 6 | 8224679 | 9,138 | 6 |  |  |
| d22336c3 | audit | families | 8 | 3641902 | 11,524 | 8 |  |  |
| d22336c3 | audit | plain | 11 | 7364672 | 10,176 | 5 |  |  |
| d22336c3 | audit | storm | 8 | 2951394 | 15,535 | 8 |  |  |
| d22336c3 | audit | plain | 30 | 1425918 | 26,984 | 14 |  |  |
| d22336c3 | audit | plain | 100 | 3076208† | 26,186 | 13 |  |  |
| d22336c3 | audit | pair | 2 | 3015635† | 13,401 | 14 |  |  |
| d22336c3 | recorder | disk | 5 | 8765199† | 8,583 | 4 |  |  |
| d22336c3 | recorder | shared | 6 | 6094510† | 8,761 | 6 |  |  |
| 6c60f889 | recorder | plain | 3 | 7451507† | 8,900 | 6 |  |  |
| 6c60f889 | audit | plain | 5 | 1240811† | 13,473 | 11 | `--early-drain --forecast` |  |
| 6c60f889 | audit | leases | 3 | 2763601 | 17,837 | 9 |  |  |
| 6c60f889 | audit | plain | 3 | 9141361† | 32,295 | 14 | `--flood` |  |
| 6c60f889 | audit | tight | 6 | 7689238 | 11,902 | 13 |  |  |
| 6c60f889 | recorder | disk | 3 | 8894318 | 10,527 | 7 |  |  |
| 6c60f889 | audit | memory | 4 | 3295013 | 20,115 | 6 | `--flood --forecast` |  |
| 6c60f889 | recorder | pair | 2 | 7507627 | 11,287 | 10 |  |  |
| 6c60f889 | audit | plain | 3 | 3441746 | 18,961 | 7 | chosen faults: damage, bad reads and kills |  |
| 070a2fcd | recorder | plain | 5 | 9067141 | 6,653 | 5 |  |  |
| 070a2fcd | audit | plain | 3 | 6125049 | 12,266 | 5 |  |  |
| 070a2fcd | recorder | shared | 6 | 8563109 | 9,628 | 5 |  |  |
| 070a2fcd | audit | pair | 2 | 8919056 | 17,604 | 13 |  | P25, P42, P45 |
| 070a2fcd | audit | memory | 3 | 8360238 | 25,066 | 9 |  |  |
| 070a2fcd | audit | disk | 4 | 6785835 | 20,347 | 11 |  |  |

## The seeds marked † ran twice

During their first runs another program took 92 GB, and the machine stood still for 18 minutes, until the kernel killed that program. A loop that sampled the load every 5 s woke once in that time.
Six of the runs reached their time limit with no verdict.

The seventh, on 100 nodes, reported that it was stuck, and **three wrong digests**. Its own record has gaps of up to 425 s. Four batches had timed out as the machine stopped,
and the run never got the history that says what became of them, so the checker left them out. With three of them from iteration 320, its arithmetic gives all three digests exactly.
So the answers were right. The checker can report such digests only in a run that has already failed by not finishing, and we did not change it.

## The 23 promises that the recorder does not judge

Every test that `docs/promises.md` names exists, and none is expected to fail. On 6c60f889 we ran at least one named test for each of the 23, but for P57, whose test is the simulator's `seeds.rs`, and P15, whose are its scenarios.
Those two passed just before, with the engine of d22336c3. Of 448 tests one failed, which showed the bug of 1341. With that fix its file passes. `tests/arm` and `tests/fuzz` were not run.
