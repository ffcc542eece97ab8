# 324. The defects that are known in 0.2

Status: true of 0.2.0. The [index](README.md#bugs-of-020) lists the fixes, and the README the [known issues](../README.md#known-issues)

No known defect loses confirmed data or gives wrong cells within the limits of [the guarantees](../docs/guarantees.md).
These remain, the most serious first.

| defect | entry |
|---|---|
| After an interrupted rescue, a founder and a node that joined it can both be given up. If both return with their folders, they are a second cluster | [490](490-a-rescue-can-be-interrupted.md) |
| A script with several cycles of one stop rule, when started again, gets the newest cycle's commit from each call, or a refusal | [491](491-a-stop-rules-result-comes-from-the-history.md) |
| A restore does not load a batch or a model again if it loses every copy meanwhile. The simulation must be deleted and restored again | [490](490-a-rescue-can-be-interrupted.md) |
| The random simulation archives and rescues, but does not restore from an archive. Only tests on real processes do | [480](480-an-outside-check-of-the-archive-and-the-rescue.md) |
| After a machine has computed wrong bits, a replay can stop once more than it needs to | [492](492-a-block-on-a-doubtful-base-is-rewritten.md) |
| No drain ends while a voter that has just changed its address is down, until it returns or is removed | [541](541-three-seeds-in-twenty-thousand.md) |
| Simulator seed 1798862102796098 fails at 74702bc3. A draining node finds that only one machine stays, and stops with its data, just as another joins. The checker is wrong: the node decided at entry 1459, and the checker read entry 1461 | |
| When 100 forks of a model with 1 MB of source text fail, each node keeps 70 to 210 MB that its pool does not count. The ledger takes under 1 MB. The cause is unknown | |
| On two cores, with two audits at once, `start_on_other_folders` did not settle in time and a drain in `join_during_crash` did not end in time. No answer was wrong | |
| A silent node can be marked up by a rising timeout, and is then quarantined for 5 s | [530](530-a-fourth-review-of-changed-fault-tests.md) |
| A healthy node can be declared slow, probably when it compiles an oversized module, and keep a low speed into the next cycle | [452](452-a-smaller-share-for-a-busy-leader.md) |
| Repeating the call that made a fork is a `ConflictError` after a restore. The fork must be opened by name | [500](500-an-audit-of-the-release.md) |
| The check of memory looks only at the first iteration of a batch that is booked ahead | [500](500-an-audit-of-the-release.md) |
| If the shares of one assignment give different values of `at`, the last share decides | [500](500-an-audit-of-the-release.md) |
| A series of more than 256 MiB is replayed once for each field | [403](403-a-series-of-commits.md) |
| With `keep_every`, the work for each entry of the ledger grows with the number of commits that are kept | [403](403-a-series-of-commits.md) |

[docs/performance.md](../docs/performance.md) lists the targets that were missed. An earlier version of this entry listed three stalls and four
defects of voters and of wrong bits. [329](329-what-the-sweeps-found.md) to [332](332-a-block-counts-only-if-it-was-compared.md) closed them.
