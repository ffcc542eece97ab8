# 3005. Two files took one stored batch for their own

Status: current

Area: the client

**Who found it.** An outside test of the client.

**How it showed.** After `ingest("obs/monday")`, `ingest("obs")` gave Tuesday's file the acknowledgment of Monday's, which had the same name and rows.

**Cause.** Each file looked for its other names by itself.

**Fix.** The files of one listing claim stored batches in order, each under its longest name, and a batch can be claimed once.

**Test.** `test_files_with_one_name_and_equal_rows_each_count_once`.
