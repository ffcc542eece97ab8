# 961. A fork without a file kept all but its first batch

Status: current

Area: the client

## How it showed

`fork(without=["a.parquet"])` left out 400 of that file's 1,000 rows, with no error.

## The cause

Since [790](790-a-file-is-divided-once.md), a divided file's first batch has the file's name. In 0.2.0 no batch of it had that id, so the
same call was an error.

## The fix

The client refuses the name of a divided file unless another of its batches is listed too, and the error lists them.
`name#0` means the first batch alone, as it did in 0.2.0. Over HTTP an id is still exactly one batch.

## The test

`test_a_fork_without_a_files_name_does_not_keep_the_rest_of_it`.

## What it cost

A fork with `without` reads the list of batches once for each handle.
