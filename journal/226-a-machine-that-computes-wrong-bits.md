# 226. A machine that computes wrong bits

Status: current, but the limit on interrupted replays is removed by [290](290-a-recomputed-block-counts-once-it-is-verified.md)

**Problem.** Two comparisons could be removed with no test failing: a recomputed commit against its digest, and two
receipts for one block against each other. No simulated machine had ever computed a wrong step.

**What can be required.** A block is computed once and then copied, so a wrong first computation is committed.
`docs/guarantees.md` assumes that this does not happen. A fault that corrupted every step would only show that, and the
checkers would have to excuse wrong commits, which would make them useless for the rest of the run.

So the random faults corrupt only iterations that are already committed: replays, cones and rebuilds. The checkers of
reads and of disks are unchanged. The only new excuse is that a simulation may stop with the message about a faulty
machine, if one of its steps really was corrupted.

**A limit that the fault found.** At first wrong replays overlapped with every other fault. 400 seeds passed, but with the
fault made about ten times as frequent, 1 of 300 failed. A node copied a wrong block during a replay, the replay did not
complete that iteration, and the node later claimed the block for an existing checkpoint of the same commit. Only a whole commit
has a digest, so nothing can check one claimed block.

| remedy | cost |
|---|---|
| a digest for each block in the ledger | 8 bytes a block in every commit's entry, sent to every node; not measured |
| mark recomputed records, and never claim one that the ledger does not list | a node that was down could not offer its copy of a recomputed anchor, which may be the last |

Neither was built, since correct processors are an assumption. `docs/guarantees.md` states the limit. Wrong cones still
overlap with every fault (`WrongBits`), because a cone is compared before it is stored. Wrong replays have a phase of their
own, in one run of eight, with clients and no other fault.

Two receipts differ only if two nodes compute one block, so that case is a scenario: the faulty node reports its
receipt, cannot send its copy, and is destroyed.

**Wrong guesses.**

- The first scenario for the replay read iteration 5 of 8, and got the right answer from faulty machines. Nothing was
  computed: the records were still on disk, as the bases of later differences. It now reads from before an anchor.
- We expected `clear-failure` to be safe at any moment. A record is identified by its name, and a node drops the wrong
  records only when it sees that their iteration is closed. If the failure is cleared within milliseconds, a node sees both
  entries at once and keeps them. A replay then stops again, which is safe. But the wrong block of a *new* iteration
  was committed, on 4 seeds of 70. A node that is paused from the failure until it is cleared could do the same.
  So the ledger now refuses to clear a mismatch in an iteration that has no digest yet. The remedy is a fork, whose blocks
  have new names.
