# 5002. A second reading of the voters' limits

Status: its waits hold. Its losses (K3, K7) and the second `found` are superseded by [7400](7400-the-frontier.md) and [7401](7401-no-second-found.md)

Somebody who did not write [4205](4205-waits-and-losses-that-no-rule-removes.md) or [4402](4402-what-a-rescue-cannot-keep.md) checked their arguments. Where it says "staged", both the history that is complained of and its twin ran on real nodes.
The node gave the same reason for its wait in both, and the twin kept all its commits once the other machines had started.

| | how | verdict |
|---|---|---|
| K25, K56 | | Fixed: [5000](5000-three-voters-of-a-rack-share-two-votes.md) |
| K26 | Staged on racks of 2, 1 and 1, and of 3, 2 and 1. In the twins, commit 2 was confirmed while the large rack was paused, and no disk that started had it | Holds. P79 requires that commit, and P45 forbids its loss to one old disk. The order in which the machines stopped is on none of the disks that run. More voters or weights do not help, since the small racks must be a quorum |
| K27 | Staged with three machines and an empty folder | Holds |
| K31 | Staged with the founder's first copy, and its cluster folder of that time | Holds |
| K3 | Staged two voters that run and cannot reach each other | **Too broad.** The voters cannot tell a false declaration, but the command often can: [5001](bugs/5001-a-running-voter-could-be-declared-lost.md). It holds for a voter that nobody reaches, and for machines that no surviving folder lists |
| K7 | By reading, beside its scenario | Holds. If the third voter was off, no running disk knows of the later commits. A record in the cluster folder is copied back with any whole backup |
| K6 | `test_a_rescue_keeps_the_commits_that_its_only_survivor_had_missed` | Holds. The rescue already takes the newest of all surviving logs and replicas. The test is expected to fail |
| K5 | By reading, beside `test_what_the_survivor_of_a_pair_confirms_alone_outlasts_its_disk_once_it_has_a_partner` | Holds. The survivor's disk would be a pair's second loss |
| K53, K54, K58 | By reading | They stay narrowed. Two machines outside a rack cannot confirm what must outlast two lost disks (P44). A trio does not change that |

**Does `stratus remove` starve beside short runs,** as a drain did in [4711](bugs/4711-drain-never-ends-beside-short-runs.md)? No, since it asks the function that was fixed there. Four removals among eight and ten real nodes, beside eight simulations, each took under 3 s.
`departures.rs::a_removal_ends_although_short_runs_keep_making_new_commits` keeps it so.

**The test of [4511](bugs/4511-a-test-required-a-drain-to-wait-that-ends-in-three-seconds.md)** is as strict as the one that it replaced. It has the same cluster and faults, requires what P51 promises where the old one required its breach, and adds the reference's bits.
It now also requires the exit status 0.
