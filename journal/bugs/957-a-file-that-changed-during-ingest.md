# 957. A file that changed during `ingest` counted rows twice, or mixed two files

Status: current

Area: the client

## How it showed

We attacked [835](835-another-file-filled-the-gaps.md) in four ways, and each worked.

- A file grew after its rows were counted. Its last batch took all the new rows, and the next `ingest` sent most of them again.
- A file was written over while it was read, and its batches came from both versions.
- Another file with the same first batch filled the gaps of a file that this release had half sent. The right file was then refused.
- A file of latitudes and longitudes was replaced between two reads of `observe`. Its rows were stored under the other file's id.

## The cause

A file was opened by its path for each step, and nothing tied the steps to one version. Only the half-sent files of 0.2.0 were compared first.

## The fix

A division records the file's inode, size and time of writing. They are compared when it is opened, and after each batch is read.
Every half-sent file is compared with its stored batches before any is added. `observe` reads a file of places once.

## The test

In `test_batch_ids.py`, the five tests from `test_a_file_that_grows_after_it_was_divided_counts_no_row_twice` to
`test_the_default_id_of_a_file_of_places_is_that_of_the_rows_that_are_sent`.

## What it cost

Any half-sent file is read twice. A large file that is only touched during `ingest` is refused, and the next call finishes it.
