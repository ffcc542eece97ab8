# 3700. Durations in a Parquet file that is posted over HTTP count as ticks, not seconds

Status: current

Area: files and the filter

- **Who found it:** An outside test of the clients.
- **Class:** wrong answer, in plain use
- **Promise:** P135 and P19
- **What a user sees:** `curl --data-binary @obs.parquet`, with a pandas timedelta of 90 s, is acknowledged, and the model gets 90,000,000. The same table as Arrow gives 90, and under the same id gets 409. http.md says "durations become seconds". `sim.observe(path)` has the same error if the column of durations is categorical. Related, seen once: INT96 timestamps before 1677 wrap round (the year 1177 became 1762).
- **Cause:** `crates/http/src/batch/formats.rs:37` skips the Arrow metadata, which alone marks a Parquet column as a duration. The Python client works round it at `client/batches.py:90`, but does not look inside a dictionary type.
- **Showed:** 2 of 2 runs at 1fa55793, on three real nodes. The control passes: it sends the same tables as Arrow.
- **Fix:** The node takes durations from the writer's Arrow schema, also inside a dictionary.
- **Test:** `test_a_node_takes_the_durations_of_a_parquet_file_as_seconds`.
