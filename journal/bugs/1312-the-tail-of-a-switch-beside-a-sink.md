# 1312. The tail of a switch beside a sink stops a sound run

Status: replaced by [1421](../1421-exact-sums-replace-the-gauges.md)

Area: the compiler

**How it showed.** `obs.rate * exp(-((cell.t - 270) / 3) ** 2) - 0.1 * cell.q` stops with the error that names a quantum, if only unsampled rows have a rate, and the sink is larger than the tail, but not a million times.
It ran before [journal 1302](1302-every-observation-that-emits-is-probed.md), which probed none of those rows. No wrong cell is committed.

**Cause.** A switch is known by its steepness, and the sink hides that. The value then looks like a source beside a sink.

**Why it stays.** Dropping the test of steepness would also excuse `1e-9 * cell.t / 290 + (cell.t > 300) - 0.1 * cell.q`, whose source would be lost with no error. That was not built. A stop is the lesser harm.

**Test.** `tail_of_a_switch_beside_a_sink_stops_a_sound_run.py`, among the known issues.
