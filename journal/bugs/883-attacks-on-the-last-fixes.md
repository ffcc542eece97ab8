# 883. Attacks on 877, 878, 897, 898 and 985

Status: current

Area: voters and members

None of them broke. Each was staged on real nodes, except 897.

| Fix | Weak spot | Outcome |
|---|---|---|
| [877](877-a-former-copy-forgave-every-later-copy.md) | The exception ends at a check of the leader, not at the commit itself. A leader that is paused in between might keep it while the others go on | The first leader of three copies was paused at 14 moments, from 0.01 s to 1.5 s into its term. At the 12 up to 0.25 s the others waited for it. At the other two they went on, and the resumed leader then waited beside an old copy and an empty folder. No commit was lost. By reading, the check that ends the exception comes before any that admits another voter |
| [878](878-a-new-leader-confirms-its-second-voter.md) | A run slips in at the start of the term, or commands are held for ever when no second voter comes | Four clients asked for a run throughout a declaration, and while the partner could not write a log. All 8,332 answers in four trials were 503. Token changes were answered meanwhile ([881](881-what-commits-after-a-declaration.md)). A leader that stays in a joint membership, and so never reports, was not staged |
| [897](897-overstays-are-in-the-ledger.md) | A leader's count is logged again after the commit that reset it, or grows until it overflows | Read only. The allowance saturates. A stale count can only lengthen a turn, and a decision for a run that has ended is ignored |
| [898](898-an-old-refusal-was-replayed-as-a-success.md) | One log has the same repeated fork under both rules | Real nodes of 0.2.0 refused two repeats, and were killed just after the second. This release accepted both, and was killed and started again. No ledger differed |
| [985](985-a-change-took-effect-and-was-logged-as-abandoned.md) | The race itself, and a change that reaches the node without being marked | Six clients sent 900 requests for tokens, and hung up after 0.01 ms to 20 ms. 764 tokens were made, and exactly 764 lines said 200. Another 135 said "abandoned". By reading, only batches, pieces and leases skip the mark, and they are not logged as changes |

**The test that 985 changed** is stricter. Its loop, timing and required line are the same. It used to take any status but 200 for a deletion, and now requires 404.
So a 503 on a loaded machine fails at once, where it used to fail after waiting for the line, or pass if the deletion had also taken effect.
