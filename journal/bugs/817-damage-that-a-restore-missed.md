# 817. A restore missed a changed chunk on three routes

Status: current

Area: the client

## How it showed

A backup with a wrong chunk started a simulation with no error: with `part=`, from a Dataset that xarray had opened, and
from an export of 0.2.0 with over four fields.

## The cause

[794](794-a-restore-is-exact.md) looked only for absent files on the first two routes, to save a read. On the third, a
wrong digest was let pass, since it may only mean that the fields had another order.

## The fix

Every restore reads the whole export and checks it. A digest that does not match is refused, and the error says how to
take the export as it is.

## The test

`test_a_damaged_export_is_refused` and `test_a_damaged_export_of_0_2_0_with_many_fields_is_refused`.

## What it cost

One read of the whole export, even for a part of it. An export of 0.2.0 with over four fields must be opened with
`drop_encoding()` to start a model whose fields are others, or in another order. A dict of its arrays is not checked.
