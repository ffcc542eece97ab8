# 6500. Tags change at once, and only the freeing waits

Status: superseded by [7100](7100-scripts-say-what-they-mean.md)

**The problem.** A script that runs again must not free what its first run kept later ([4709](bugs/4709-rerun-destroys-commits.md)). But it can make the very calls of a new job, whose tags must hold when they return.

| what we tried | what outside tests found |
|---|---|
| Pass over the calls of a handle that seems to be behind | Jobs' tags were never set: 4742, 4743, 5700 |
| Make those calls later, when the handle runs further | They undid other clients' calls, and reads by the name gave another commit: 5744, 5745, 6700, 6703, 6705 |
| Move early tags, and move them back if a run shows a repeat | Confirmed tags were taken back: 6701, 6702 |
| Record each call in the cluster, like a batch's id (not built) | An hourly job's calls would equal those of the hour before |

Each of these guessed, and a wrong guess lost a commit.

**The rule.** Every `tag` and `untag` is sent at once. If the handle may be a repeat, a commit that had a tag when it was made gets a hold before it loses its last one.
A hold is a tag, so it outlasts a killed script. It ends when the commit is tagged again, or when a script runs past the commits that it found. A wrong guess now costs only room.

A retention has no hold, so a shorter one still waits. The cluster counts the times that it is set, so that any later call stands, even for the same value.

**Cost.** An `untag` of such a handle takes up to two more requests, and room in the quota for one more tag. Others see the tag pass through its earlier commits again.
A script that tags `sim.committed` tags another commit the second time, and the first is held.

**Tests.** `tests/cluster/test_keeping_again.py`. Two earlier tests there required a call to be passed over or to leave no hold, and now require the hold, or its end at the next run.
