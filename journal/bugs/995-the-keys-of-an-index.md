# 995. The default id missed the integer keys of an index

Status: current

Area: checks and costs

## How it showed

`pd.concat([table], keys=[7])` and the same with `keys=[8]` got one default id, so the second was acknowledged and dropped.

## The cause

Every unnamed level of integers was taken for the numbers of the rows.

## The fix

Only an index of one level can merely number the rows. Each level of any other is hashed.

## The test

The last three cases of `test_labels_of_any_type_in_any_mapping_tell_tables_apart`.

## What it cost

Such a table that equals a batch of 0.2.0 in the model's columns is refused until it has an id, like other tables with labels.
