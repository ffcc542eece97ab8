# 1045. The tests of 660 to 677 fail without their fixes

Status: current

Area: copies and disks

[973](973-tests-that-fail-without-their-fixes.md) relied on earlier reports for these. Someone who wrote none of the fixes took each out in turn, on the code of 1042, and read the failure.
Each test passes with its fix. 669 is in 973, and 670 changed only the simulator. Scenarios ran on six seeds unless the table says otherwise.

| entry | what was taken out | the test that failed | how |
|---|---|---|---|
| 660 | keeping a withdrawn record | `read_errors_that_pass_on_every_disk_at_once_lose_nothing` | the tag could never be read; 6 seeds |
| 661 | the digests of a first commit | both `left_out_of_its_commit_is_not` | a commit differed from the reference; 6 seeds each |
| 661 | the same | `a_wrong_block_that_ends_after_its_commit_is_not_claimed` | the same; 2 seeds |
| 662 | rewriting durable blocks | `a_tag_survives_damage_to_earlier_iterations_on_two_of_its_holders` | the tag could never be read; 6 seeds |
| 663 | the placeholder after a start | `full_disks_shed_their_chains_after_a_restart` | no batch was accepted; 6 seeds |
| 664 | the limit on a read | `hung_reads_on_a_node_that_still_writes` | the run did not end; 6 seeds |
| 665 | noticing a higher generation, and the random first one | `a_newer_copy_written_over_a_file_that_was_restored_is_noticed` | its assertion |
| 665 | the second page: one is read and then overwritten | `a_copy_that_lands_before_any_write_of_a_group` | its assertion |
| 666 | reading the copies that stay | `a_drain_to_two_machines_does_not_take_away_the_last_sound_copy` | no commit; 4 seeds |
| 667 | the wait at an anchor | `a_run_with_no_room_for_two_anchors` | 51 was opened; 6 seeds |
| 668 | dropping batches | `untagging_frees_the_batches_that_only_the_tag_kept` | the parcels stayed |
| 671 | the room for expired leases | `a_lease_on_an_expired_commit_outlasts_other_leases` | the commit expired; 5 seeds |
| 672 | the probe, and reading the superblock back | both `a_disk_that_fails_every_read` | the node was not excluded, on 6 seeds; the write was confirmed |
| 673 | the rewriting of 662 | `tags_on_consecutive_commits_take_no_more_disk_than_is_reserved_for_them` | 1,536,000 B stored and 924,196 B reserved; 6 seeds |
| 674 | both its rules, and the rewriting of 662 | `a_tag_gets_its_third_copy_after_an_interrupted_recomputation` | copies were not rebuilt; 2 seeds of 12 |
| 675 | the limits for unequal disks | `a_small_disk_that_is_full_of_third_copies`, `two_large_disks_admit_only` | the amount that was admitted |
| 676 | the refusal, and the smaller probe | `a_batch_that_fits_the_cluster_but_none_of_its_disks`, `a_batch_that_is_larger_than_the_room` | their assertions |
| 677 | holding back the anchor | `the_newest_commit_does_not_expire_while_forks_wait_for_its_copies` | the commit expired |

**674 has more than one defence.** With only its own two rules taken out, its test passes on 12 seeds of 12, because 662 also rewrites that chain.
