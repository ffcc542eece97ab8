# 1124. A damaged export that xarray had read and closed was restored with zeros

Status: current, and extended by [1129](1129-a-lost-chunk-beside-a-whole-export.md)

Area: the client

## How it showed

We attacked [969](969-a-loaded-export-from-a-store-with-no-url.md) with an export that lacked a chunk of integers, from six kinds of store, opened in ten ways.
34 of the 60 started a simulation with zeros, which breaks P70. Among them were `xarray.load_dataset` of a store, `compute`, `copy`, a loaded zip file, and a dict of loaded arrays.

## The cause

Such a Dataset no longer leads to its store. A lost chunk of floats reads as NaN and is refused, but one of integers read as 0.

## The fix

An export's integers have the fill value -2147461723. A field that has that fill value in its encoding, has no store to check, and holds that number is refused.
All 60 are now refused, and the whole export starts a simulation in all 60.

## The test

The last four cases of `test_a_damaged_export_is_refused_in_a_store_that_the_user_opened` fail without the fix.

## What it cost

Any reader now sees that number for a lost chunk, also after `drop_encoding()`. A state that really holds it needs `drop_encoding()` on these routes.

An export of 0.2.0 has the fill value 0. Once it is in memory with no store, it is the same Dataset as a whole export in which the user has set those cells to zero.
That must be accepted, so such an export is checked only by its path, its URL or its open store.
