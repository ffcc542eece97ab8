# 1102. A sink hid a small source that few rows switch on

Status: replaced by [1302](1302-every-observation-that-emits-is-probed.md)

Area: the compiler

## How it showed

A reader who did not write journal 947 attacked it with 21 models. A trigger emits `1e-12 * obs.count - 0.1 * cell.q`, with `q` at 0, and one row of 3,000
has a count. That source was lost with no error. So were sources behind an integer flag, a threshold and a difference of two fields.

## The cause

The sampled rows emit nothing, and their sink excuses the sum unless they show a small source in a state of zeros. They were tried only with 1 for each float
that is 0, which switched on none of these sources.

## The fix

They are also tried with 1 for each integer that is 0, and with their floats near 1,024 and near -1,024, each at another value. If that gives a small value
and no large one, the row excuses nothing. These probes only withdraw an excuse, so they cannot hide a source, and they change no cell.

## The test

`test_a_sink_does_not_hide_a_small_source_that_few_rows_switch_on`, whose five cases fail without the fix when the client's sample is off.
`test_a_large_source_that_is_off_does_not_stop_a_field_at_its_floor` passes before and after it. Three nodes had the reference's bits or error for all 21 models.

## What it cost

Two more probes for each sampled row that emits nothing and would have had an excuse. A run stops if its sum has never been large, no sampled row emits,
and its trigger has a small source that no observation has switched on yet.

## What stays open, and what was tried

No fixed set of fields switches on every source: `obs.kind == 7` is a known issue. The sound run of journal 944, which stops, has the same cause:
nodes do not probe the row that emits. Two remedies were built and run on the 21 models, before the fix above, and neither was kept.

| remedy | sound runs that now go on | sound runs that now stop | sources that are now lost in silence |
|---|---|---|---|
| probe every row | 3, with both of journal 944's kind | 0 | 1 |
| fill integers with 1 in the probe that gives an excuse | 1, and neither of journal 944's kind | 1, with a flag for a missing value | 0 |

One row's excuse holds for the whole sum. So with every row probed, one converged station hid sources of 1e-8 in the 2,999 others, which a sample stops unless it has that station.
A block does not know that a sum has been large, so every step pays:

| processor time for an iteration of 100,000 rows | sampled | every row |
|---|---|---|
| large values | 4.2 ms | 87 ms |
| a converged misfit | 5.4 ms | 240 ms |
| a washout with no rain | 3.9 ms | 339 ms |

Probing every row only after a step has shown nothing but small values would avoid most of that. It needs a second round between the leader and the blocks,
which a rebuilt block must repeat. That was not built.
