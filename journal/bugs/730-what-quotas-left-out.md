# 730. What the quotas left out

Status: current

Area: security and limits

| how it showed | cause | fix | test |
|---|---|---|---|
| 256 forks put 730 MiB into every node, within a quota of 16 MiB | a fork copies its parent's unsealed batch ids, and none was counted | `ledger_bytes` counts ids, each batch of a parcel, and a fork's exclusions | `the_batch_ids_that_forks_copy_are_counted` |
| 1,000 refused models left 310 MiB in every node | a refusal is kept as its call's outcome, and quoted a name of 100 kB | a message is cut to 5 KiB before it is logged, and old ones at the upgrade | `test_a_refusal_that_the_ledger_keeps_is_short` |
| a stream of batches beside an endless run ended at 135% of `disk_bytes` | ids and the records of expired commits were charged only once they were sealed, which cannot be refused | an id is charged with its batch. Sealing commits past the quota cancels the run | `sealing_batch_ids_takes_no_more_disk_than_they_were_charged`, `an_endless_run_stops_when_its_expired_commits_fill_the_quota` |
| by reading | `disk_bytes` had neither a model's source lines nor the page that each block adds to the reservation | both are counted | `a_user_is_charged_all_the_disk_that_tags_and_source_lines_reserve` |
| 48 forks at once had the forecast's batch refused | commits that were being copied for forks reserved disk outside every quota, and for longer than the forks | a waiting fork is charged as if it were made, and its commit is released with it | `forks_that_wait_for_copies_are_charged_to_their_maker_until_they_end` |

The records of expired commits cannot be reserved when a run is asked for: a run to 10^9 that the user means to cancel would be refused. They stop a run only if they
are over a 32nd of the quota, because the default quota also falls when machines are lost, and that must stop nobody. So a user can pass the limit by that much, or by one seal.
[739](739-room-for-a-runs-records.md) narrows that.

Entries of format 6 are applied with the old sums, and every simulation is counted again at the upgrade.

**Cost.** Users' figures rise, most for very small grids. A sweep with `later_batches` over thousands of waiting batches can now reach `ledger_bytes`.
