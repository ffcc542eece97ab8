# 960. `stratus run` passed over a folder with a table's name

Status: current

Area: the client

## How it showed

A folder of observations held `a.parquet`, and a folder `b.parquet` as Spark or Dask writes it. The run left out the second, and exited with 0.

## The cause

The command listed only regular files.

## The fix

An entry with a Parquet file's name that is not a file is refused by name, like any other bad file.

## The test

`test_a_folder_with_a_parquet_files_name_is_not_passed_over`.

## What it cost

Nothing.
