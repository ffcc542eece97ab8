# 5705. `departures` and `observations.write` give each station its neighbour's value, where `observe` did not

Status: current

Area: files and the filter

**Who found it.** An outside test of the clients.

- Harm: wrong answer. Promises: P148, P147.
- How: `table = {**df[mask], "value": pd.Series(values)}`. `observe` pairs Series with different unnamed integer indexes by position, and assimilates [1, 2, 3, 4].
  `departures(sim, table)` and `write(table, ...)` align them by label: [2, 3, 4, NaN], with no word. On 1fa55793 `write` refused this table.
- Cause: python/stratus/observations/tables.py:45. 0aeeb4ef removed `bare = bare.array` from `_plain`, so `pd.DataFrame(..., index)` reindexes what `paired_by_label`
  (client/columns.py) has left to be paired by position. departures.py:31 then sends those realigned columns.

**Fix.** A Series of full length whose row numbers are not the table's is taken by position, as in a batch.

**Test.** `test_series_with_other_row_numbers_are_paired_by_position`.
