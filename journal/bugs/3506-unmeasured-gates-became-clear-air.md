# 3506. Gates that were never measured became clear air

Status: current

Area: files and the filter

**Found by.** An outside test of the ensemble filter.

**How it showed.** ODIM's `nodata`, and range-folded gates after `open_volume`, gave rows of 0 dBZ. Their analysis
removed 77% of a cell's rain. An RHI was averaged over all heights.

**Cause.** One NaN meant both no echo and no measurement. A box had no top.

**Fix.** Each reader marks the gates that its format calls clear, and trees carry that as `no_echo`. No other gap
counts. A box is as high as it is wide.

**Test.** `tests/client/test_radar_gaps.py`.

**Cost.** Formats with one code for all gaps give clear air only from weak echoes, until the user marks the gaps.
