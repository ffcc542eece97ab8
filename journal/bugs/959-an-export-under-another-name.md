# 959. An export that was named by `~` or a URL was not checked

Status: current

Area: the client

## How it showed

An export that lacked a chunk of integers was restored with zeros, if it was given as `~/backup.zarr`, `file://...` or the URL of
a copy in a bucket. `sim.export("~/backup.zarr")` wrote a folder called `~` in the working folder.

## The cause

xarray opens these names, but the checks took each for a plain path, where they found no export.

## The fix

One function turns a name into the path that xarray opens. At any other URL, the cells of a folder that Stratus wrote are compared
with its digest.

## The test

`test_a_damaged_export_is_refused_under_any_name` and `test_an_export_goes_to_the_home_folder_that_its_path_names`. The bucket is fsspec's file system in memory.

## What it cost

A remote export is read once more. [965](965-an-export-in-the-users-store.md) deals with credentials, and with more than four fields.
