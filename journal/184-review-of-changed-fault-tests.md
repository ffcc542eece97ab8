# 184. A review of the fault tests that were changed

Status: current

**Problem.** Many fault tests and checkers changed along with the features that they cover. Each change has to leave
the test as strict as it was, in the judgement of someone who did not make it. This review read every changed
assertion, limit, workload and seed since 0d2d0f4, and ran the planted bugs that had been refitted or never run.

## What had become weaker

| change | what it let through | now |
|---|---|---|
| recovery enlarged every disk | a cluster that stalls on small disks without refusing anything | disks grow only after work is refused or paused |
| recovery first removed destroyed machines, if under five were left | three or four machines that cannot work or repair unaided | only if under three are left; otherwise after the repair |
| a last page of history could be any prefix | an empty list of batches or commits | it has all that its node knew when asked (`history-omits-recent-batches`) |
| one crash excused any halt | a simulation that fails for one faulty machine | three crashes, on two machines |
| kept seeds were dropped | 58 fewer runs of the protocol, and 10 of consensus | as many new seeds |
| cones ran only with scattered rows | see below | crowded rows too |
| the extremes fuzzer took any 400 as a refusal, and had no axis over 65,535 | valid definitions that are refused | both restored |

Only the test of cones then found a fault in the system. The first stricter recovery failed 2 seeds of 700, and both
were its own mistakes: it knew of one refusal for space, but a load can be too large and a run can pause.
The 72 and the 11 dropped seeds all still pass.

## What the review found

- **A small read could replay the whole grid.** It chose between a cone and a gather once, at its start. If its commit
  was superseded during the gather, it asked for a replay. It now chooses on each attempt.
- **`down-machines-shrink-the-cluster` was missed.** Its test left two machines of five, which have no quorum now that
  five voters stay five. So the batch was refused whatever the rule on copies said. The new test leaves two of four.
- **`chain-released-early` hung `make planted`.** With a record's base gone, a local fetch failed and was retried
  without yielding. That broken invariant now stops the node.
- **A module could have fields interpolated past the state's last.** The results overran their area by up to 1,536
  bytes, though always within the module's own memory. It is refused now.

## A failure that is the test's

`while_most_disks_are_full_the_leader_stays_and_a_disk_with_room_works_at_once` fails on 1 seed of 120, which is not
among its own six. A disk counts as full for 128 entries after it has room. On that seed the run logs more than that
before the fourth disk is probed, so only three disks of six count as full. The leader's is one of them. It rightly
hands over, and the new leader quarantines the nodes that it finds late. The test is unchanged. If it fails with
`Late(Slow)`, first check whether most disks were still full.
