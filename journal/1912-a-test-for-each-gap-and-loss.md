# 1912. A test for each gap of the merge, each former loss and each wait

Status: current

**Problem.** The features of c66de0be could bypass later rules in 14 places. Nobody had listed a test for each, and one had none: a token that is revoked during a restore or a rescue.

**What its tests found.** Requests whose bodies were held back were refused. But a restore checked its token, read the catalog, and only then took the archive. A token that was revoked during that read
changed nothing in the ledger, and still stopped the archive's own cluster from writing. The token is now checked just before each claim (`Archiver::claim_for`). One write to the archive still lies between the
check and its effect, since the archive is not in the log.

| gap | test |
|---|---|
| assignments carry a token | `requesters.rs::a_revoked_token_can_neither_store_confirm_nor_discard_a_piece` |
| so do restores and rescues | `archive/test_revocations.py`; `test_held_requests.py::a_step_of_a_rescue_that_is_held_back_is_refused_for_its_token` |
| a repeated restore | `test_restore.py::a_repeated_restore_does_not_bring_back_a_token_that_was_revoked_since` |
| a late discard | `requesters.rs::a_late_copy_of_a_discard_spares_the_next_attempts_pieces` |
| one source | `test_cycling.py::the_parts_of_an_assignment_come_from_one_source` |
| large pieces and parcels | `assignments.rs::a_piece_that_is_too_large_for_a_node_is_read_in_slices_or_refused`; `archive/test_memory.py` |
| overlays, and the archive's memory | `assignments.rs::the_memory_of_an_iteration_does_not_grow_with_its_assignments`; `archive/test_memory.py` |
| admission | the three tests of assignments, stages and exact totals in `coordinator/footprint.rs` |
| quotas | `footprints.rs::a_run_is_refused_if_the_quota_has_no_disk_for_its_readings`, `a_run_reserves_every_word_of_an_exact_statistic` |
| a reader's priority | `requesters.rs::a_series_and_diagnostics_have_their_readers_priority` |
| whole exports | `test_exports.py::an_export_with_vectors_and_missing_values_is_whole_or_refused` |
| one division of a file | `test_files.py::a_file_that_ingest_has_divided_counts_once`, and the test after it |
| host calls | `hostile.rs::every_call_of_the_host_is_a_safepoint` |
| records that return | `rescue.rs::an_abandoned_block_that_is_found_after_the_join_is_not_used` |

| loss, leak or wrong answer of bce1a305 | test |
|---|---|
| a leased chain is damaged twice | `broken_chains.rs::a_leased_commit_with_no_sound_record_is_recomputed_long_after_its_retention` |
| a sound fourth copy is deleted | `broken_chains.rs::a_fourth_copy_is_given_up_only_beside_a_sound_one` |
| curl gives a token away | `test_strangers.py::curl_gives_a_stranger_no_token` |
| a snapshot and a mislaid folder | `test_old_disks.py::a_copied_folder_waits_for_a_voter_that_runs_on_an_empty_one` |
| a snapshot from three voters; a moved folder's original; a log overwritten in place | three cases of `test_old_disks.py::a_copy_and_an_empty_folder_forget_no_commit_after_every_node_has_restarted` |
| a lost voter keeps its seat | `test_voters.py::no_lost_voter_keeps_a_vote_once_its_node_is_refilled_in_anothers_place` |
| a founder's copy looks healthy | `test_old_disks.py::a_founder_that_restarts_alone_answers_nothing_until_a_second_machine_joins` |
| a tiny rate; a small source | cases of `test_small_sums.py::small_values_add_up_as_with_fsum` |
| an old client behind a proxy | `test_batch_ids.py::an_old_client_adds_no_batch_whatever_a_proxy_makes_of_it` |
| zeros from an old export | `test_exports.py::a_lost_chunk_of_0_2_0_is_refused_however_its_arrays_are_handed_over` |

| wait | test |
|---|---|
| the five limits of a quorum | `consensus/tests/simulation/limits.rs` |
| all known members have left | `unaided.rs::a_node_whose_seeds_have_all_left_waits_for_new_ones` |
| a founder that restarts alone | as above |
| a copy from before a restore | `test_restored_folders.py::a_copy_from_before_a_restore_answers_nothing_until_it_is_emptied` |
| a drain beside two running machines | `voters.rs::a_drain_that_waits_for_a_third_machine_ends_when_one_returns` |
| two large, slow runs | `memory.rs::runs_whose_iterations_are_longer_than_a_turn_all_commit` |
| many small batches; a wide cone on full disks | `test_memory_turns.py` |

**One rule holds only in part.** A script cannot resume a model that 0.2.0 miscompiled (`test_stored_models.py`), but `cluster.open(name).run()` can. It has no Python to compare with, so it could only
refuse every module of 0.2.0. That would break P84, and the way on that the documents of bce1a305 give.
