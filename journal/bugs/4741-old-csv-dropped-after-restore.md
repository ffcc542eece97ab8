# 4741. After an upgrade and a restore, the service drops a CSV file that the old release took, and publishes other analyses

Status: current

Area: the cycling service

**Who found it.** An outside test of the operator's tools.

- **Harm:** lost data (an acknowledged file is left out; it is logged). It needs a restore to before the upgrade.
- **Promise:** P172, P83; cycling-service.md: a lost file is read "with the options of that time".
- **How it showed:** The service of 1fa55793 takes `gauges.csv`, with a station named `#1`. Upgrade, and run a cycle. Restore `--at forecast 0`, with the file unchanged in `taken/`.
  The service refuses it ("may be a comment"), forgets the batch, and publishes the analyses again without it: 55 became 25. The control (station `A1`) passes.
  By the changelog, a lone -999 or a row `Total` is refused likewise (not tried).
- **Cause:** old journals have no `files` row, so python/stratus/service/files.py:193 reads with today's settings, and thus the stricter defaults of fix 3511, not as format 9 read.
  `send_again` then gives the file up for good on `InvalidError`.

**Fix.** A file that only the first journal lists is read with that release's defaults for `notes` and `missing`.

**Test.** `test_a_csv_file_of_the_first_journal_is_read_again_as_it_was`.
