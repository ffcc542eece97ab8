# 973. The engine's regression tests fail without their fixes

Status: current

Area: checks and costs

This covers the bugs of 0.2.0 in the node that lost data, gave a wrong answer or stalled. For many of them nobody had seen the test fail, or only its author had.
Someone who wrote none of the fixes took each out, on 570cfa8e or 53b263c8, and read the failure. Each test passes with its fix.
A name in the second column is a patch in `tests/planted`. Those five patches were applied together, and the other fixes were taken out one at a time.

| entry | what was taken out | the test that failed | how |
|---|---|---|---|
| 600 | noticing an unknown epoch | `test_a_copy_from_when_the_founder_was_alone_erases_nothing_and_is_refilled` | the old copy ran on |
| 601 | `draining-machine-does-not-count` | `a_drain_that_is_cut_short_leaves_five_voters` | too few voters |
| 602 | `declaration-is-replayed` | `a_copy_of_the_survivors_disk_never_acts_on_an_earlier_declaration` | two leaders |
| 602 | the cluster's id in a voter's name | `a_declaration_about_another_cluster_is_refused` | its assertion |
| 603 | replacing the voter of the recruit's machine | five tests of `membership_plan.rs`, and the consensus simulation's `random_faults` | two votes |
| 604 | comparing the log with its label | `test_a_restore_is_refused_if_a_log_from_after_the_backup_is_left_in_the_folder` | the restore succeeded |
| 604 | a label that shows a lost log | `a_folder_that_has_moved_still_shows_that_its_own_log_is_lost` | no commit |
| 604 | the rule for pairs | `the_running_survivor_of_a_pair_replaces_a_partner_that_has_lost_its_log` | no commit |
| 605 | `damaged-log-opens-as-older` | `no_flipped_bit_makes_the_file_lose_its_last_change` | its assertion |
| 606 | `unready-voter-keeps-its-seat` | `a_voter_that_cannot_write_its_log_loses_its_seat_to_a_free_machine` | it kept its seat |
| 607 | the limit on a drain with no leader | `a_node_that_has_no_leader_gives_up_its_drain` | it never stopped |
| 608 | passing on the voters' addresses | `a_voter_that_missed_the_replacement_of_all_voters_is_retired_once_it_is_told_of_them` | it was not retired |
| 609 | the allocation | `a_voter_holds_space_for_its_log_and_for_its_next_start` | no space was held |
| 617 | absences | `an_empty_disk_and_exchanged_addresses_stop_nothing_after_its_voter_has_stopped` | no commit |
| 630 | the retry of a shard | `a_shard_that_found_the_memory_taken_is_tried_again` | no commit |
| 631 | the status `unknown` | `test_without_a_leader_no_node_is_said_to_be_up` | nodes stayed up |
| 632 | the watchdog | `a_leader_whose_main_thread_hangs_is_replaced` | nobody took over |
| 633 | handovers | `a_leader_whose_port_is_closed_hands_over` | no run was accepted |
| 634 | counting the links of excluded nodes | `a_leader_that_loses_large_packets_is_blamed_although_the_others_were_late_more_often` | no commit |
| 634 | `new-anchor-waits-for-cut-off-holders` | `a_new_anchor_whose_two_holders_cannot_be_called_is_computed_again` | no commit |
| 637 | restarting a run that overstays | `a_run_whose_iteration_takes_hours_does_not_keep_the_memory_from_others` | no commit |
| 669 | the wait of the health check | `test_a_node_is_not_healthy_until_it_has_verified_all_its_records` | it never said that it was verifying |
| 678 | ignoring the signal, and reading the limit | `test_a_limit_on_the_size_of_files_is_a_full_disk` | nodes died |
| 787 | logging the repeated delete | `test_deleting_a_simulation_that_is_gone_ends_the_callers_earlier_calls` | the late change was applied |

**One test does not show its fix.** `a_machine_gets_no_second_voter_while_another_recruit_cannot_write_its_log` passes without the rule of
[603](603-the-membership-records-machines.md), because the simulator has its own copy of that rule. It tests only the leader's choice.

**Not repeated.** The tests of 660 to 665, 667, 668 and 672 to 677, and that of forwarding between two racks in 634, had been seen to fail without their fixes
when those were written or reviewed. Most have a planted patch too.
