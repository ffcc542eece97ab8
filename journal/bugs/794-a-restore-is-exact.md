# 794. A restored export differed from its commit

Status: current

Area: the client

## How it showed

An export that lacked a chunk restored as zeros. Periodic axes were lost, and spacings came back a few bits off. With
`scale_factor` among a model's attributes the cells came back scaled, and with `_FillValue` or units of time they could
not be restored.

## The cause

Nothing checked an export, its fill value was 0, it did not record periodic axes, and it was decoded like any other
file.

## The fix

A restore checks the manifest, or for an export of 0.2.0 the chunks and the digest. Floats have the fill value NaN. A
commit's Dataset has the attribute `stratus_periodic`, such as `x=360`; it holds only while the axis has that length.
The recorded spacing is used if it gives the coordinates exactly. An export is opened undecoded, and leaves out
`_FillValue`.

## The test

`test_a_damaged_export_is_refused`, `test_a_restored_export_has_its_grid_and_its_digest` and
`test_a_models_attributes_do_not_change_what_is_restored`.

## What it cost

A restore reads the export once more. With `part=`, from a Dataset, or for an export of 0.2.0 with over four fields,
only absent files are detected. An export of 0.2.0 does not say which axes were periodic, so they must still be stated.
