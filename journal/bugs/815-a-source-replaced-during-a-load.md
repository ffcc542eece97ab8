# 815. A Dataset or a file that was replaced during a load gave other cells

Status: current

Area: the client

## How it showed

An export that the user had opened with xarray was overwritten while a simulation loaded it. So was a NetCDF file, by
`cp`. The load went on with the new cells, under the hash of the old.

## The cause

[803](803-an-export-replaced-during-a-restore.md) watched only a Zarr folder that was given by its path.

## The fix

The client also watches a file, and the source of a Dataset whose fields are not in memory.

## The test

`test_an_export_that_is_replaced_while_it_is_restored_is_refused` and
`test_a_file_that_is_written_over_during_a_load_is_refused`.

## What it cost

A load also stops if its file is only touched or renamed. A function, or a dict of lazy arrays, is not watched.
