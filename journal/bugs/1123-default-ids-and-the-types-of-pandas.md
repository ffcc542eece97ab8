# 1123. One file had two default ids

Status: current

Area: the client

## How it showed

We attacked [988](988-the-sides-of-intervals.md) and [995](995-the-keys-of-an-index.md) with 15 kinds of label in 11 kinds of table.

- A Parquet file with a column of periods or intervals had one id in the process that wrote it, and another in a new process. So its rows counted twice.
- Tables shared an id if they differed only in the length of their periods, or in the keys of an index whose Arrow table had lost pandas' metadata.
- A Dataset with a variable of periods ended the client with a segmentation fault, inside pandas.

## The cause

pandas registers its Arrow types when it first converts one. Until then Arrow reads such a column as its storage, which was hashed in another way.
The keys were recognised only by the metadata. Arrow was handed xarray's wrapper, and printed it for an error.

## The fix

An extension type is hashed as its storage, with pandas' `closed` and `freq`. A table that names a type of pandas is read again with those types registered.
A column `__index_level_1__` shows that there are keys. Arrow is handed the wrapped array.

## The test

`test_a_file_has_one_default_id_whatever_types_the_process_has_used`, `test_a_dataset_with_periods_has_the_default_id_of_its_frame`, and the last two cases of
`test_labels_of_any_type_in_any_mapping_tell_tables_apart`. Each fails without the fix.

## What it cost

Such a table is copied once. No id of a release changes. An unnamed index of one level of integers still only numbers the rows, whatever it was made from.
