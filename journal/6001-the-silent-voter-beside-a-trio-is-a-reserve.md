# 6001. The silent voter beside a trio is a reserve

Status: current

**Problem.** [5000](5000-three-voters-of-a-rack-share-two-votes.md) gave racks of 4, 1 and 1 that have lost b the voters a1, a2, a3, b and c. Any three but the trio could commit, so a1, a3 and b could, although b was dead.
Losing those disks then needed a rescue ([5754](bugs/5754-trio-two-disks-need-rescue.md)), and a1, a2 and c were no wide quorum ([5755](bugs/5755-trio-restart-of-one-hangs.md)).

| option | outcome |
|---|---|
| Undo 5000 | Any one more failure stops commits again, which is likelier than either bug |
| b never counts | On paper. If b returns and c fails, five machines of six wait |
| a3 and b share one vote | On paper. It is as before 5000, so the disks of a1 and a2 still need a rescue |
| **b counts only as a fourth vote** | Chosen |

**Why it is safe.** The quorums are any four, and c with two of the trio. Two of the latter share c and one of the trio, and four of five share two with any three. So any two quorums share two voters, and each is wide.
Each is still a majority, and has a voter outside the rack. b with any two others is no quorum, so the remaining two have every commit.

**How.** The membership marks b as the *reserve*, by the same steps as the trio. If c falls silent after b has returned, the mark moves by way of four voters.
The leader holds back every acknowledgment until a quorum has the entry. The trio and b would then wait for each other, so it keeps its own record of those that it holds.

**A fault of the model.** Its symmetry reduction exchanged marked and unmarked nodes, except in runs with declarations. It now keeps them apart.

**Tests.** Four scenarios in `trio.rs`, and the tests of both bugs on real nodes. The model `beside_a_reserve_three_voters_are_a_wide_quorum_and_two_may_have_every_commit` also finds a loss if b counts as a third vote.
`larger_models_of_a_reserve_are_safe` adds changes of membership. The simulator's stand-in for consensus has the rule too.

**Cost.** If b was only paused or cut off, and returns just as two other voters fail, the cluster waits for one of those, or for a declaration. It went on before. No rule serves both that and 5754.
A b that has restarted needed four voters already. The mark is a new variant in storage format 10 and wire 12.
