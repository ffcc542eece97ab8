# 11403. A compressed file counted in part if its writer paused

Status: current

Area: the cycling service

**How it showed.** An outside test of the cycling service found it. A logger wrote one gzip member, paused for longer than `--settle`, and wrote another. 10 of 100 rows counted, and nothing said so.

**Cause.** The end of a member was taken for the end of the file, but members can follow each other.

**Fix.** CSV and UF need `--renamed`, compressed or not. Without it they wait, with an alert, since the fault is not theirs. Looking for a writer that has the file open was no fix: it needs the file's owner, and misses one that appends and closes.

**Test.** `test_a_compressed_file_waits_while_nothing_shows_that_its_writer_has_finished`, `test_a_folded_volume_in_uf_is_unfolded_and_waits_until_files_are_renamed`.
