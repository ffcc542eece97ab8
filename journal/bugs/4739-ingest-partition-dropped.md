# 4739. A new file in a partition is silently dropped, if an earlier file had its name and readings

Status: current

Area: the client

**Who found it.** An outside test of the clients.

**Harm:** lost data

**Promise:** P134 (a partition "is always a part of the id"), P22; what is left of 3722

**How it showed:** `gauges/rain.parquet` is ingested. Later `ingest('gauges/day=2')` is given `rain.parquet` with the same readings (another dry day) and another `date` column. It gets the first file's Ack, with no warning, and never counts, although its id is `day=2/rain.parquet`. `ingest('gauges')` does the same once the first file has been moved away.

**Cause:** python/stratus/client/listing.py, `_with_aliases`, makes every ending of the path an alias, also those that cut off a partition, which that file can never have had. `claims` lasts only for one call.

**Control:** the second file has another name.

**Fix.** A file's other names are only those that some call could have given it.

**Test.** `test_a_file_in_a_partition_is_not_taken_for_one_outside_it`.
