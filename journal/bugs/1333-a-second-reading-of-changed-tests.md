# 1333. A second reading of the tests that 1280 to 1329 changed

Status: current

Area: the client

The reader wrote none of these changes.

| test | change | as strict? |
|---|---|---|
| `test_a_link_in_a_nodes_folder_does_not_close_a_file_that_is_not_the_nodes` | two more names | yes: the old case is unchanged |
| `listening` in `test_strangers.py` | a header that is off by default | yes: its other users send the same bytes |
| `fuzz/test_http.py` | signs the new text | yes: it signs the address that it sends, so it still gets past the signature |
| "round to digits" in `random_models` ([1300](1300-the-generator-wrote-a-refused-line.md)) | `int(n)`, rounded in both ways | yes: it draws the same numbers and compares both ways. The refused line is still among the doubtful ones. Seed 155727700 agrees |
| `test_an_array_without_its_dataset_is_not_scaled_by_the_models_attributes` | its packed array is read from a file | its refusals are the same. One input that 0.2.0 took, a packed array made by hand, is now refused. That is the recorded cost of 1322, whose own test has the same array |
| `loaded_export_of_0_2_restores_zeros_for_a_lost_chunk.py` | gives the Dataset's arrays | yes for what is still open. But its old case, a model of integers alone, had no regression test |

`test_a_lost_chunk_of_0_2_0_is_refused_in_memory_with_integers_alone` now has that case.
