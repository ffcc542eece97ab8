# 5724. A read-only user's diagnostics stop the forecast, 23 s at a time

Status: current

Area: copies and disks

**Who found it.** An outside test of the core.

**Harm:** other (the forecast loses up to half of its time to a token that may only read). Plain use, no fault.
**Promise:** P61, P62; operations.md: beside a forecast, ordinary uploads share 1 MB/s, and readers make only "runs with no priority above 0" give room.

**How it showed.** A forecast of priority 1 fills three nodes of 256 MiB. Ada, role `read`, calls `forecast.diagnostics(table)` with 1.4 million rows, repeatedly. The forecast made no commit for 23 s: twice of twice.
If she asks the same of an ordinary simulation (`--control`), she waits, and its longest gap is 2 s.

**Cause.** crates/http/src/routes/diagnostics.rs:65-67 takes a `Readable` simulation through the owner's path for inputs. That uses the *simulation's* priority: inputs.rs:141 (`ask_for_room`), `for_upload`, `await_turn` and `decode`.
By reading, she thus also gets the forecast's share of uploads, no pacing, and unbounded decoders (5712).

**Fix.** An upload has its simulation's priority only if its sender may change that simulation.

**Test.** `test_a_forecast_does_not_yield_to_a_readers_table_for_diagnostics`.

**Cost.** While the forecast runs, a reader's tables are paced like other ordinary uploads, and a large one may wait for the cycle's end.
