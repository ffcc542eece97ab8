# 962. The client's tests without their fixes

Status: current

Area: the client

For each bug of 0.2.0 in the client, the inputs, the exports and the launchers that lost data or gave a wrong answer, we ran its test
without the fix. "0.2.0" is that release's client and node, with empty stand-ins for the modules that the test files import and it lacks.
"Reverted" is the present code with the old rule put back. Each test failed, and each passes now.

| bug | journal | test | run on |
|---|---|---|---|
| a local cluster deletes its data | 780 | `test_node_folders_without_a_record_are_refused_and_kept`, `test_commits_from_a_first_start_that_was_interrupted_are_kept` | 0.2.0 |
| a failed first Slurm job loses its commits | 781 | `test_a_first_job_that_never_had_all_its_machines_leaves_its_commits` | reverted |
| the third Slurm job cannot join | 782 | `test_each_overlapping_job_joins_the_one_before_it` | reverted |
| a copied folder acts on the original | 784 | `test_a_copy_of_the_folder_does_not_act_on_the_running_original` | 0.2.0 |
| a change that was given up lands after a repeated delete | 787 | `test_deleting_a_simulation_that_is_gone_ends_the_callers_earlier_calls` | 0.2.0 |
| a damaged table is acknowledged | 788 | `test_a_parquet_page_that_fails_its_checksum_is_refused` | 0.2.0 |
| different tables get one id | 789 | `test_tables_that_differ_only_where_the_model_does_not_look_all_count` | 0.2.0 |
| the same rows get two ids | 789, 790 | `test_the_same_rows_get_one_default_id_in_any_form`, `test_a_file_is_divided_as_it_was_the_first_time` | 0.2.0 |
| `ingest` sends a later table under an earlier id | 791 | `test_a_generator_may_reuse_its_table_and_its_memory` | 0.2.0 |
| an interrupted overwrite destroys both exports | 793 | `test_an_interruption_leaves_the_old_or_the_new` | 0.2.0, reverted |
| an export trusts any folder with a digest | 793 | `test_a_folder_that_stratus_did_not_write_is_neither_trusted_nor_replaced` | 0.2.0 |
| two exports publish a mixed folder | 793 | `test_an_export_that_another_overtakes_is_still_one_commit` | 0.2.0 |
| a restored export loses its periodic axes | 794 | `test_a_restored_export_has_its_grid_and_its_digest` | 0.2.0 |
| an incomplete backup restores as zeros | 794 | `test_a_damaged_export_is_refused` | 0.2.0 |
| an export with CF attributes cannot be restored | 794 | `test_a_models_attributes_do_not_change_what_is_restored` | 0.2.0 |
| missing values are taken as numbers | 795 | `test_what_netcdf_calls_missing_is_refused_on_every_route` | 0.2.0 |
| labelled data is put in the wrong place | 796 | `test_places_are_not_taken_for_numbers_of_cells`, `test_depths_are_not_taken_for_heights` | 0.2.0 |
| unfolded NEXRAD loses its inbound velocities | 797 | `test_unfolded_nexrad_keeps_its_inbound_velocities_and_drops_no_echo` | 0.2.0 |
| a resumed load mixes two initial states | 798, 810 | `test_a_resumed_load_never_mixes_two_states`, `test_a_load_that_an_error_cut_short_never_mixes_two_states` | 0.2.0 |

The test of interruptions fails without the fix because the old export is being deleted before the new one is in place. It passed
any failure of its child process for the signal, so two of its cases passed on 0.2.0. It now requires that the signal ended the child.

These had been seen with no reproduction, or only suspected. Each has a test.

| suspicion | test | fails on 0.2.0 |
|---|---|---|
| an export is not flushed | `test_everything_is_flushed_before_it_is_published` | yes |
| an export to a URL makes a local folder | `test_a_url_is_not_taken_for_a_folder` | yes |
| a big-endian Arrow stream is accepted | `test_a_big_endian_stream_is_refused` | yes |
| a file changes under `observe` | `test_a_batch_stays_the_same_if_its_file_changes` | yes |
| a job ends with no drain if the cluster does not answer | `test_a_job_asks_its_nodes_to_drain_even_if_the_cluster_does_not_answer` | not run |
| two first jobs both found a cluster | `test_of_two_first_jobs_that_start_together_only_one_founds` | not run |
| a script with tags or a retention cannot run again | `test_a_script_can_run_again_with_its_attributes_retention_and_tags` | not run |
| a variable of an open file raises a bare error | `test_a_variable_of_an_open_file_gets_advice` | not run |

No power cut has been staged for an export.
