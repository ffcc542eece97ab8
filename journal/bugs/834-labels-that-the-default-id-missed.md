# 834. The default id missed the labels of a dict's columns

Status: current

Area: the client

## How it showed

The second of two tables was acknowledged and dropped, if they differed only in one of these:

- the index of the Series, or the coordinates of the DataArrays, in a dict;
- an index that has the name of a column, and other values;
- the date in `units` that are bytes.

## The cause

[814](814-differences-that-the-default-id-missed.md) read only the labels of a whole table, and took an index with a column's name for a copy of it.

## The fix

The labels of a dict's columns are hashed. A label is left out only if a column has its name and its values.

## The test

`test_the_labels_of_a_dicts_columns_tell_tables_apart` and `test_no_label_is_left_out_of_the_default_id`.

## What it cost

A label that several columns share is hashed for each. A dict with labels that equals a batch of 0.2.0 is refused until it has an id, as a DataFrame is.
