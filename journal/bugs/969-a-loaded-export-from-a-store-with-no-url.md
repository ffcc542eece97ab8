# 969. A loaded export from a store with no URL was not checked

Status: current, and extended by [1124](1124-a-lost-chunk-of-integers.md)

Area: the client

## How it showed

An export lacked a chunk of integers. It was opened through a mapper, a `ZipStore` or a `LocalStore`, or as a `group` of a local folder, and
then loaded with `.load()`. The simulation started with zeros there, which breaks P70.

## The cause

[965](965-an-export-in-the-users-store.md) asked a loaded Dataset for its store only if xarray had recorded a URL.

## The fix

The store is checked unless xarray recorded the export's own local path, which has its own check.

## The test

The last three cases of `test_a_damaged_export_is_refused_in_a_store_that_the_user_opened`.

## What it cost

Such an export is read once more. If its store can no longer be opened, the cells are taken like any in memory.
