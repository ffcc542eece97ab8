# 803. A restore mixed two exports

Status: current

Area: the client

## How it showed

An export was overwritten while a new simulation loaded it. The load went on from the new export, with no error.

## The cause

The manifest was checked once, and each chunk was then opened by its path.

## The fix

After it reads each piece, the client checks that the folder's `zarr.json` is still the same file.

## The test

`test_an_export_that_is_replaced_while_it_is_restored_is_refused`.

## What it cost

One `stat` for each piece. A Dataset that the user opened is not watched.
