# 813. A file with a categorical column could not be sent again

Status: current

Area: the client

## How it showed

A Parquet file had several row groups, a categorical column and more than `batch_rows` rows. The same `ingest` again
raised a `ConflictError`, which it did not in 0.2.0. Batches that began at new rows were added meanwhile, and counted twice.

## The cause

[790](790-a-file-is-divided-once.md) took the size of a file's first batch for the size of all. With such a column, Arrow
also ends a batch at each row group: 700, 300, 400, 600.

## The fix

The client cuts the batches itself, to one size. For a file that 0.2.0 sent, it follows the stored batches from one to
the next. If they end early, it divides the file as Arrow does, provided that this agrees with them.

## The test

`test_a_file_with_a_categorical_column_can_be_sent_again` and `test_a_file_that_0_2_0_divided_unevenly_is_not_counted_again`.

## What it cost

Up to 40 small requests for a new large file with a categorical column, since 0.2.0 may have lost only its first batch. A
file that 0.2.0 left half sent needs the same `batch_rows` again, as it did then.
