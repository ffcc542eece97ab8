# 6704. One late file makes a script that runs again destroy the commits that it had kept

Status: current

Area: the client

**Who found it.** An outside test of the client.
Harm: lost data. Promise: P99, P4; reference.md "frees nothing that it kept later ... until it runs further". Regression since 1fa55793: no.
**How it showed.** A late file arrives in the first cycle's folder, and the script runs again. It never runs further than before.
1. `ingest(d1); set_retention(5); run(10); ingest(d2); set_retention(None); run(300)` ends with 0 and `retention=None`, but all commits before 250 have expired. This is case 1 of 5745, with the file in the other folder.
2. Cycles of `ingest; run(k); untag("analysis"); tag("analysis", k)`, and a forecast: the last analysis loses its tag and expires, and `tag` raises `ExpiredError`.
**Cause.** python/stratus/client/script_place.py `note_input` clears `is_repeating` at any new batch, so `may_be_behind` is false, and `Keeper.untag` and `set_retention` free at once.

**Fix.** A handle that has sent any old input frees nothing until it runs further, whatever new input came with it.

**Test.** `test_a_late_file_in_the_first_cycle_frees_nothing`.
