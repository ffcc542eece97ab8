# 1213. Attacks on 1200 to 1205, and a second reading of their tests

Status: current

Area: voters and members

Somebody who wrote none of these fixes staged each sequence on real nodes, the upgrades and restores with three voters and with five. After each of those, a commit and a token had to be there, and the run had to go on.

| sequence | outcome |
|---|---|
| An upgrade from folders that 0.2.0 had just written, all sound. Then a minority of the disks is lost, with or without a restart of all | No operator |
| That upgrade with one voter down | Five go on. Three wait, as after any such restart, which is a known issue |
| That upgrade with one of three disks empty, or two of five | They wait, as the README says |
| The documented backup, and a start of the originals with one empty disk | No operator |
| The documented restore, whole or less one copy of five. Then a restart with one empty disk | No operator |
| That restore less one copy of three, or two of five | They wait, as the README says |
| One of three folders is moved by copying, and catches up. Then a restart with one empty disk | No operator |
| A voter's first `raft.stamp` cannot be made | **Broke, and lost a confirmed token**: [1210](1210-a-voter-began-with-no-witness.md) |
| One of three cannot replace it for a second, and the cluster is then idle | **Broke**: [1211](1211-a-stale-witness-outlasted-its-cause.md) |
| One of three is on a tmpfs with no page left, or no inode. All restart, and then again with one empty disk | No operator |
| An old log alone is written into its own file | **Broke, and lost confirmed commits**: [1214](1214-a-log-that-is-copied-in-place-alone.md) |
| Under Slurm, a job drains into the next, and a job resumes another's data (the tests of `test_slurm.py`) | No operator |
| Five nodes restart, each with the next one's label, three times | Held |
| Each node in turn takes a running neighbour's label and goes back, while batches are sent and iterations run | Held, with the same bits as an undisturbed run |
| Two machines of two nodes exchange labels | **Broke**: [1212](1212-a-moved-node-displaced-its-own-neighbour.md) |
| Two of seven nodes cannot write a log, and are up in turns of 7 s or 12 s | Held: the sound one voted within 22 s |

Each wait named the missing voters and the command, and that command ended it. For 1210 and 1211, a folder named `raft.stamp.new` made the same call fail as a lack of inodes does. No file system but tmpfs was filled.

## The changed tests

| test | reading |
|---|---|
| `a_cluster_that_was_copied_whole_survives_its_empty_disks_with_no_operator` | It asks for less availability, and has to: the voters cannot tell its history from that of 1201, which lost a commit. Its successor has the same clusters, requires that nobody leads, and after one declaration runs the same `heal` and checker. A new test keeps the old demand for a wide quorum. The wait is a known issue with a script |
| `a_bare_majority_beside_an_empty_disk_needs_logs_with_the_same_mark` | Only `[Copied, Copied, Lost]` changed its answer, to a refusal. `[Unproven, Unproven, Lost]` is still required by the test before it, and three sound logs by those of the wide quorum |
| `an_upgraded_log_keeps_its_mark_through_restarts_until_it_is_copied` | Its subject is gone. That a mark outlasts restarts is shown by `a_copy_waits_for_a_voter_whose_folder_is_elsewhere_however_often_it_restarts`, and that a log of 0.2.0 has it by `test_golden.py` |
| `a_witness_that_is_torn_or_missing_says_nothing` | The two cases that were dropped are files of a wrong length, which now count as copies. A length is set before the rename, so a power cut leaves the right one or none |
| `an_earlier_copy_is_noticed_until_the_log_has_recorded_that` | It renews again only if two lengths are equal by chance. A witness that is never replaced still fails it |
| `retired-voter-counts-as-lost.patch` | One line of context. It plants the same bug |

None lets a loss or a wrong answer pass that it caught before.
