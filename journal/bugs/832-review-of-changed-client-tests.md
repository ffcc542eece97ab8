# 832. A review of the tests that changed with 810 to 817

Status: current

Area: the client

Each was compared with its earlier form, and with that of 0.2.0 where there is one.

| test | finding | now |
|---|---|---|
| `test_several_clients_load_parts_of_a_function_at_once` | weaker: it replaced the hash, and so did not count its reads | counts every read of every client, and each piece is read by one client. "Each cell once" cannot hold beside [810](810-parts-of-two-initial-states.md) and [819](819-a-source-that-changed-after-its-hash.md) |
| `test_a_load_that_was_cut_short_is_finished_by_the_same_call` | the warning is rightly gone, but nothing checked that | the warning is an error |
| `test_a_resumed_load_never_mixes_two_states` | no longer cut a lone client's load short by an error | restored as `test_a_load_that_an_error_cut_short_never_mixes_two_states` |
| `test_a_part_that_comes_after_the_others_have_finished_a_load_is_compared` | lost the arrays, and the first load in parts | restored as `test_arrays_are_compared_after_a_load_in_parts_has_ended` |
| `test_what_0_2_0_sent_under_default_ids_is_not_counted_again` | lost the new handles and the repeat. Its table with a `time` moved to the test of the refusal | both restored |
| `test_a_copy_of_an_export_whose_overwrite_was_killed_restores` | restored only the copy | restores the folder itself too |
| `test_an_interruption_leaves_the_old_or_the_new`, `test_a_damaged_export_is_refused`, `test_an_export_that_is_replaced_while_it_is_restored_is_refused` | stricter | unchanged |
| `test_a_fold_equals_the_reference_through_splits_and_kills` | stricter | unchanged |

In `tests/client`, tests were only added.
