# 966. A fork refused an id that only looked like a file's

Status: current

Area: the client

## How it showed

With one-row batches `gauge`, `gauge#1` and `gauge#2`, `fork(without="gauge")` was refused, though 0.2.0 took it. If 0.2.0 had sent a file both
whole and in parts, no fork could leave out the whole one alone: the error advised `name#0`, which is another batch there.

## The cause

[961](961-a-fork-without-a-divided-file.md) took `name` for a file's first batch if any `name#n` began at a multiple of its rows.

## The fix

A batch with rows does not begin a file that has a part `name#0`. A name that does not end as a Parquet file's does must also have more than one
row, and every part must begin at a multiple of that number.

## The test

`test_a_fork_leaves_out_one_batch_whose_id_only_looks_like_a_files`.

## What it cost

A file with another ending that was sent with `batch_rows=1` is not recognised. Its name then means one batch, as it does over HTTP.

Over HTTP, `without` lists the ids of batches, and the interface knows no files. The fork has exactly the live batches less those, which is P40.
