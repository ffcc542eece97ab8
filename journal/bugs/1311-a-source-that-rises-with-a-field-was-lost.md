# 1311. A small source that rises steeply with a field was lost

Status: current

Area: the compiler

**How it showed.** `1e-12 * obs.count * exp((cell.t - 290) / 10) - obs.rate * cell.q`, with a count in one row of 3,000, added nothing and gave no error. Emissions that rise with the temperature have that form.
In 22 of 30 patterns of rates and states, the run had been stopped before [journal 1302](1302-every-observation-that-emits-is-probed.md).

**Cause.** With a state of zeros the value is tiny beside its present one, so it was no `Source`. It is steep, so it was not taken for a source beside a sink. That left `Slight`, which a silent sampled row outweighs.

**Fix.** A value that is small but not zero with no state has no excuse, outside the sample as in it. Only the tail of a switch is spared, which grows 1,024 times when the state changes by a sixteenth.

**Test.** The two cases "rising with a field" of `test_a_small_source_is_found_in_whichever_rows_have_it`, and of its counterpart on a cluster. "A weak switch" guards the exception.

**Cost.** A slight rate times `max(q, 1e-30)` in a few rows of a plume stops a run, as it did before journal 1302.
