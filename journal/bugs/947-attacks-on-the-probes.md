# 947. Rows that emit nothing hide a small source beside a sink

Status: replaced by [1302](1302-every-observation-that-emits-is-probed.md)

Area: the compiler

A reader who did not write journal 944 attacked two of its parts, in the reference, which runs the nodes' kernel.

## The excuse of a silent row: broken, and fixed

A trigger emits `1e-12 * obs.rate * obs.hours - 0.1 * cell.q`, with `q` at 0. One row of 3,000 has a source, and is not sampled. After ten iterations its cell has 0 and not 6.5e-12, with no error.

The sampled rows emit nothing. With 1 for their fields they are small, and with a raised state the sink makes them large. So `excuses_others` takes the
sum for a rate times a field, and below 6e-11 that needs no growth. Before journal 944 a silent row gave no excuse.

The same source is stopped in iteration 1 if nodes sample its row, and in iteration 2 if it is 1e-9. The client stops it if it has sent the batch and the row has the extreme of a field.

A row that emits has no such excuse if it is small but not 0 with a state of zeros. The same probe of a filled row should tell the two apart.
It does: `excuses_others` now makes that probe, at the cost of one more for each silent sampled row. The sound models of journal 944 still run.
`test_silent_rows_do_not_hide_a_small_source_beside_a_sink` fails without it. [Journal 1102](1102-sources-that-few-rows-switch-on.md) attacks this fix.

## The limit on turns: held

A washout has a loop that is long only with a raised state. Eight lengths from 2^17 to 2^24 ran three times each on a loaded machine, and each always had
the same verdict. Those up to 2^19 ran, and those from 2^20 stopped with the error that names a quantum. The limit counts turns of the compiled loop, not of Python's.

## The changed test

`with_gauges` in `crates/kernel/tests/divisions.rs` gained the name `unsampled`. It stands where `gauge.rs` and `compiled.py` have it, and the kernel refuses the old list.
No assertion, case count or input changed, and the new statistic is compared between divisions like the others. So the test is as strict.
It does not require that any case counts in `unsampled`.
