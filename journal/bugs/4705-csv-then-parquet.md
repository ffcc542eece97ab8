# 4705. A CSV file that is converted to Parquet in its folder counts twice when the folder is ingested again

Status: current

Area: the client

**Who found it.** An outside test of the clients.

**Harm:** wrong answer

**Promise:** P91, P99, P134. By the letter the Parquet file has a new id, but `ingest` itself treats the two as one file, and says so in its warning

**How it showed:** `ingest(folder)` takes `a.csv`. The user writes `a.parquet` beside it, and runs the script again. The warning says that a.csv "is left out: the Parquet file of the same name is taken", but a.csv is in already, so every row counts twice. A first run on the same folder counts them once.

**Cause:** python/stratus/client/listing.py:65 drops the CSV file without making its name an alias of the Parquet file, so `Sender._divisions` never compares the two.

**Control:** both files are there from the start.

**Fix.** A Parquet file knows the CSV file beside it, and that is sent again in its place if the simulation has it. Comparing rows would not do: a conversion may change last bits.

**Test.** `test_a_csv_file_that_is_converted_after_it_was_sent_counts_once`.
