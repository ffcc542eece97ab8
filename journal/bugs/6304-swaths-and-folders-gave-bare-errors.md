# 6304. A Dataset of two dimensions, and a folder that cannot be made, gave bare errors

Status: current

Area: files and the filter

**Who found it.** An outside test of the client.

**How it showed.** `departures` and `observations.write` of a swath raised pandas's error, or lost the table's own columns. `export` below a file raised an `OSError`.

**Cause.** Their table had only columns of one dimension, though a batch may have more. Nothing translated the errors of an export's disk.

**Fix.** A Dataset is stacked along the dimensions of `value`, so each value is a row. Columns that form no table, and an export that cannot be written, are an `InvalidError`.
Its cause is the `OSError`, by which the service still tells a fault of its machine.

**Test.** `test_departures_go_by_a_tables_units_and_packing`, `test_a_dataset_of_two_dimensions_is_written_with_a_row_for_each_value`,
`test_columns_of_different_lengths_are_refused` and `test_an_export_whose_folder_cannot_be_made_is_refused`.
