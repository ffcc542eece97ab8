# 4747. Variant of 4705: a converted CSV file still counts twice through another folder

Status: current

Area: the client

**Who found it.** An outside check of a fix.

**Harm:** wrong answer

**Promise:** P91, P17; formats.md: "If it was sent before, it stays, and the Parquet file adds nothing"

**How it showed:** `ingest('in/day')` sends `a.csv`. It is converted in place. `ingest('in')` adds `day/a.parquet`. No regression.

**Cause:** python/stratus/client/sending.py:207. `form_to_send` looks up only `original.name`, and not the original's aliases.

**Control:** the same folder both times.

**Fix.** The CSV file takes the Parquet file's place only if the simulation has its rows, under any of its names.

**Test.** `test_a_converted_file_is_known_by_its_originals_rows`.
