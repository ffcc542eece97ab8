# 116. Consensus seeds that replay, and scenarios in place of kept seeds

Status: current

## The problem

About one seed in 250 gave another history on a second run ([16](016-simulating-consensus.md)), because
tokio wakes the watchers of a channel in random order. So a failure from a soak might not come back, and
the test of replaying could fail by chance after any change. The eleven kept seeds were no better: a seed
names a run of one version of the code.

## Replaying

| option | cost |
|---|---|
| `--cfg tokio_unstable` for the whole workspace | the flag reaches the shipped node |
| give openraft a watch channel of our own | production code that exists only for a test |
| replace `getrandom` at link time | tokio also mixes in a counter that the whole process shares |
| the flag for this one test, in a folder of its own | a second build: 67 s and 370 MB |

The last was built, as the alias `cargo simulate-consensus`. `make soak` uses it, and replays 500 seeds.
`make test` does not, to spare the build; its 96 seeds are still unseeded inside tokio.

Of 500 new seeds (from 300,000) run twice, none differed. Nor did the three of journal 16, in five pairs
of runs each, though the code has changed since and they are no longer the same runs.

The first 2,000 new seeds (from 100,000) had six failures, all in the new step that replaces a sleeping
leader. That step asked for a spare node with another cluster's disk, which rightly refuses a seat while
a node that it knows is silent. The step now passes over such nodes. The six pass, as do 1,500 more
(from 200,000).

## The kept seeds

Each distinct bug now has a directed scenario, and a planted bug which shows that the scenario can fail.

| seeds | scenario | planted bug |
|---|---|---|
| 67, 738, 797 | `an_old_disk_does_not_undo_a_change_of_one_voter` | `voters-change-in-one-step` |
| 1923 | `a_learner_with_uncommitted_entries_does_not_prevent_an_election` | `learner-vetoes` |
| 10520 and four more | `a_restarted_voter_installs_a_snapshot_over_a_committed_change` | `snapshot-cuts-commits` |
| 29525 | `a_voter_that_does_not_answer_is_still_reported_as_configured` | none: the fix was a new event |
| 1798787507 | `a_voter_that_is_being_replaced_may_vote_from_an_old_copy_of_its_disk` | `replaced-voter-is-not-asked` |

The first scenario for the snapshot passed with its bug planted. A lagging voter is not enough: openraft
cuts the log only if it holds a different entry at the snapshot's index, which takes a deposed leader
with a long tail.
