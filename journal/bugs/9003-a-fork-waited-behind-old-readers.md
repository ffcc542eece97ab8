# 9003. A fork and a tag waited two minutes behind readers of old commits

Status: current

Area: copies and disks

**How it showed.** The audit's `start_on_other_folders` failed once: `lacking_copies` stayed at 18 for over a minute (P25). Nothing was lost.

**Cause.** Two disks were destroyed, and the leader with them. A fork and a tag then needed commits 428 and 437 to be replayed. The new leader's first round had every commit
that a reader had asked for, from 13 on, and served them oldest first at about 3.5 iterations a second. The fork waited 124 s. That order was the same in 0.2.3.

**Fix.** Durable commits have rounds of their own, and the two kinds take turns. Putting them first always would let a stream of forks starve the readers.

**Test.** `durable_and_leased_commits_take_turns`. No scenario stages the whole case.

**What remains.** The same audit failed again in a full run of 4681b6fe, with eight nodes and their clients on three saturated cores. The count fell from 1,299 to 42 in 49 s, and reached zero after 101 s.
It then rose again, probably for new tags and forks, before every node had reported zero twice. Meanwhile replays advanced by about two iterations a second, most of them with a new plan.
Replays that go through several wanted commits with one plan might end it. That was not built, and the test is unchanged. [11100](../11100-where-repair-spent-its-time.md) found the causes.
