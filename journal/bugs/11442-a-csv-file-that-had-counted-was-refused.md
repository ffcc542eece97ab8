# 11442. After a restore, a CSV file that 0.3.0 had taken stopped all cycles

Status: current

Area: the cycling service

**How it showed.** An outside test of the fixes found it. The file had a line of numbers above its header. After an upgrade and a return to a backup, the service could not read it again, and ran no cycle.

**Cause.** The reader's new refusal of such a line had no option, so the service could not turn it off for a file that had counted.

**Fix.** The service tells the reader that the file has counted, and the reader then skips that check.

**Test.** `test_a_csv_file_that_counted_is_read_again_though_its_title_looks_like_data`.
