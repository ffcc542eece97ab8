# 3515. The filter counted rows twice, misreported them, or stopped

Status: current

Area: files and the filter

**Found by.** An outside test of the ensemble filter.

**How it showed.** On a short periodic axis a gain was 0.399 for 0.273. Rows that reached no cell had the code 0.
Operators got a pressure as their height. A missing column, a wrong `field` or 16,000 rows at one cell failed the
simulation.

**Cause.** The trigger chose a row's code before it knew its cells, and each group of fields copied all anomalies.

**Fix.** A cell takes a row by the shortest way only. Columns are tested first, and only a row that reaches a cell has
the code 0. Anomalies are weighed in one buffer of 8 MiB.

**Test.** `tests/model/test_radar_letkf.py`.

**Cost.** The stock filter is another model now, so a stored one goes on by `open` or `fork`.
