# 9003. A fork and a tag waited two minutes behind readers of old commits

Status: current

Area: copies and disks

**How it showed.** The audit's `start_on_other_folders` failed once: `lacking_copies` stayed at 18 for over a minute (P25). Nothing was lost.

**Cause.** Two disks were destroyed, and the leader with them. A fork and a tag then needed commits 428 and 437 to be replayed. The new leader's first round had every commit
that a reader had asked for, from 13 on, and served them oldest first at about 3.5 iterations a second. The fork waited 124 s. That order was the same in 0.2.3.

**Fix.** Durable commits have rounds of their own, and the two kinds take turns. Putting them first always would let a stream of forks starve the readers.

**Test.** `durable_and_leased_commits_take_turns`. No scenario stages the whole case.
