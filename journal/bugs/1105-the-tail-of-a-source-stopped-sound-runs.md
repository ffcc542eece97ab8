# 1105. The tail of a large source stopped sound runs, and a code hid a small one

Status: replaced by [1302](1302-every-observation-that-emits-is-probed.md)

Area: the compiler

## How it showed

A reader who did not write journal 1102 tried it with 32 sources beside a sink. All are large when they are on. While they were off, and a front had reached
only one of 3,000 stations, nine stopped with the error that names a quantum. One is `obs.count * exp(-(obs.height / 200)**2)`, and others are an inverse square,
a decay and a late pulse. All nine have the bits of the default quantum if they go on, as in 0.2.

A source of 1e-12 that `obs.kind == 7` selects was still lost.

## The cause

Journal 1102 sets integers to 1 only together with floats near 1,024. There such a source is small, so it was taken for a small source. No probe had an integer above 1.

## The fix

- A row is first tried with 1 for its integers and floats that are 0. A source that is then large is no small source. Nor is one that is a pulse.
- If that emits nothing, and the far floats show no small source, the row is tried with each code from 1 to 31 in its integers. The largest value decides.
  The first probe that fails ends the search, so a loop that never ends is not run 31 times.

## The test

`test_the_tail_of_a_large_source_that_is_off_does_not_stop_a_front`: four cases fail without the fix, and the fifth shows that codes do not stop a pulse.
The cases "a code" and "a table" of `test_a_sink_does_not_hide_a_small_source_that_few_rows_switch_on` fail without it when the client's sample is off.

The 32 sources now run, with two forms of trigger and three states each. Three nodes had the reference's bits for all of them, and its error for five small sources.

Of 16 further models, most of them weighted misfits, the fix lets three more run and stops none. Four still stop, by rules older than journal 1102. Three nudge towards observed zeros
while a front has reached one station, and no sampled row emits (journal 944). The fourth is logistic growth from 1e-12, whose values are really lost.

## What it cost

Up to 32 more probes for a sampled row that emits nothing and would have had an excuse, and those for a pulse if one of them is small.
Processor time for an iteration of 100,000 such rows with integer fields, on a busy machine:

| | before | after |
|---|---|---|
| one batch | 11 ms | 13 ms |
| 100 batches | 29 ms | 68 ms |

A run whose sum has never been large, and whose sampled rows emit nothing, now also stops if a code that no row has would select a small source.
A source that is small both with a row's own floats and with the far ones still counts as small, though other floats may make it large.

## What stays open

The known issue is narrower, and not gone. Its script now has the code 72469, and no fixed set of fields switches on every source. Only probing the row that emits would.

If that probe could only withdraw an excuse, it would hide no source, unlike the one that journal 1102 built. But it has the same price, 20 to 90 times the step's, for every model
with a plain `Sum()` that reads the state. And a loop that never ends with a state of zeros takes over 2 ms a row (journal 941), or minutes a step. So it was not built again.
A block cannot skip the probes on the evidence of its own values, since the statistics would then depend on the division. The second round that journal 1102 describes was not built.
