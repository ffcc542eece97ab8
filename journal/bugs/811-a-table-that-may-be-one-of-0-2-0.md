# 811. A new table was taken for one that 0.2.0 sent

Status: current

Area: the client

## How it showed

0.2.0 sent a table with no id. A later table had the same values in the model's columns and another `time`. It was
acknowledged with a warning, and did not count. With a `latitude` beside its `x`, there was not even a warning.

## The cause

0.2.0 stored nothing of the other columns. So the cluster and the request are the same whether the old table had this
`time` or another, and the client guessed.

## The fix

It no longer guesses. If a table matches an id of 0.2.0 that did not cover all of it, `observe` raises a `ConflictError`
with two ids: one to give if it is the old table, and one if it is new. A table that has only the model's columns, or a
Parquet file that was sent as it is, is still recognised.

## The test

`test_a_table_that_may_or_may_not_be_one_of_0_2_0_is_refused`.

## What it cost

A script that ran under 0.2.0, with no ids and with columns that the model does not name, stops when it sends those
tables again. It must leave out the other columns for them, or skip them.
