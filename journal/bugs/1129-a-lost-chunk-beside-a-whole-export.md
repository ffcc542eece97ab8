# 1129. A field with a lost chunk was restored beside a whole export

Status: current, and extended by [1135](1135-lost-chunks-behind-a-function-or-a-copy.md). [1321](1321-zeros-of-an-old-export-in-memory.md) narrows what stays open

Area: the client

## How it showed

We attacked [1124](1124-a-lost-chunk-of-integers.md). A user loads a damaged export, is refused, exports it again as the error advises, and repeats the call with the Dataset that is still in memory.
The simulation started with -2147461723 in the lost cells. So did one that took a field from a whole export, and another from a damaged one in memory.

## The cause

Fields in memory were not checked if the source led to any export on disk.

## The fix

Each field is checked unless it is still to be read from a store that was checked.

## The test

`test_a_field_with_a_lost_chunk_is_refused_though_a_whole_export_is_at_hand` fails without the fix.

## What it cost

A state that really holds that number must be given by its path, lazily, or after `drop_encoding()`.

## What stays open

An export of 0.2.0 has the fill value 0, for floats too. If xarray has read a damaged one and no longer leads to its store, it is restored with zeros, though [the documents](../../docs/recovery.md#back-up-and-restore) say that it is refused.
`loaded_export_of_0_2_restores_zeros_for_a_lost_chunk.py` shows that, and that the Dataset is identical to a whole export with cells that the user has set to zero.
A check of the digest would refuse both, and so refuse edited states that 0.2.0 took. A dict of the arrays has no digest at all. So this is a known issue.
