# 958. The default id missed three more kinds of label

Status: current

Area: the client

## How it showed

The second of two tables was acknowledged and dropped if they differed only in an unnamed index of intervals, in an unnamed
categorical index of an Arrow table, or in the labels of the columns of a mapping that is no `dict`.

## The cause

An unnamed index of integers only numbers the rows, and was recognised by "int" anywhere in the name of its type. That also matched
`interval` and `dictionary<indices=int8>`. [834](834-labels-that-the-default-id-missed.md) read the labels of a `dict` only.

## The fix

The name of the type must be that of an integer. Any mapping is read as a dict is.

## The test

`test_labels_of_any_type_in_any_mapping_tell_tables_apart`.

## What it cost

Such a table that equals a batch of 0.2.0 in the model's columns is refused until it has an id, like other tables with labels.
