# 6718. After an upgrade, a CSV file that was half sent counts and is rejected too, and a restore then loses it

Status: current

Area: the cycling service

**Who found it.** An outside test of the operator's tools.
Harm: wrong answer, lost data. Promise: P167, P172, P83. Regression since 1fa55793: yes.

**How it showed.** The service of 1fa55793 gets SIGTERM between the parts of a large CSV file that has one -999. After the upgrade the service sends the other parts, so the file counts whole.
It then moves the file to `rejected/`, with the advice to give `--csv-missing`. A mended copy under another name would count again.
After a return to a backup, `taken/` lacks the file, and the published analyses are replaced by ones without it (total 0, not 2,499,001). Control: -998.

**Cause.** `Files.send_again` (python/stratus/service/files.py) reads the file with `_CSV_OF_FIRST_JOURNALS`, but does not move it. `finish_interrupted` moves only files that have a row in `files`, which an old journal lacks.
`_take` then reads it by the new rules, and `_refuse` rejects it without asking whether its batch counts. By reading, the same happens to a small file that was acknowledged and not yet moved, and to a radar volume that is now read otherwise.

**Fix.** A waiting file whose batch the journal has, with no record of the file, is read by the old rules. It then moves to `taken/`, and is recorded with those options.
A radar volume that is now read otherwise needed two more rules. A refused file whose name has counted moves to `taken/`, unless its recorded hash, the file in `taken/` or a table's rows show that it is another file.
If only a part has counted and the rest cannot be made, the service exits and names the file. A restore that would read such a volume otherwise is stopped by the fix of 6722.

**Test.** `test_a_csv_file_that_counted_under_the_first_journal_moves_to_taken`, `test_a_volume_that_counted_and_is_now_read_otherwise_is_never_rejected`, `test_a_file_that_counted_is_not_rejected_under_other_options`.
