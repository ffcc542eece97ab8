# 7202. `ingest` leaves out a CSV file beside a Parquet file, and counts the rows that a Delta table has overwritten

Status: current

Area: the client

Harm: wrong answer, with default settings and only a warning. Promise: P17.
**How it showed.** `noon.csv` had 7 mm and `noon.parquet` 1 mm, and the total was 1. A Delta Lake table of 10 and 20, which had been 1 and 2, gave 33.
**Cause.** The listing took equal names for equal rows, and a table's log for a hidden folder.
**Fix.** Both are refused ([7200](../7200-a-repeat-is-stated-or-refused.md)). So are any two tables of one name, and the files of Iceberg, Hudi, Paimon and Spark's streaming output, also when they are listed one by one or reached through a link.
Tests: `test_two_tables_of_one_name_are_refused`, `test_the_files_of_a_table_with_a_log_are_refused`.
