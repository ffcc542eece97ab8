# 965. An export in a store that the user opened was not checked

Status: current

Area: the client

## How it showed

An export in a bucket lacked a chunk of integers. Opened with `storage_options`, or through a mapper, it was restored with zeros. That breaks P70.
A whole export at a URL, with six fields, was refused as damaged for a model that has two of them.

## The cause

[959](959-an-export-under-another-name.md) opened the URL again, without the user's credentials. It compared only the digest, which depends
on the order of the fields.

## The fix

The check reads the store behind the Dataset or its lazy arrays, and opens the URL only if there is none. An export whose files all match its
manifest is whole. Otherwise the digest decides. A node's own Zarr URL is not checked, since it never lacks a chunk (P7).

## The test

`test_a_damaged_export_is_refused_in_a_store_that_the_user_opened` and `test_a_remote_export_starts_a_model_with_some_of_its_many_fields`.

## What it cost

Such an export is read once more. Arrays that were loaded and then put into another Dataset have no store any more. They are the user's own
cells, like any array in memory.
