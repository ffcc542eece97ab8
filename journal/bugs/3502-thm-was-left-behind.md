# 3502. An analysis of T left THM as it was

Status: current

Area: files and the filter

**Found by.** An outside test of the file readers.

**How it showed.** WRF 4 starts from THM, so the forecast would have ignored the analysis of temperature.

**Cause.** Only the state's own fields were written.

**Fix.** Whichever of T and THM is not analysed is scaled by the ratios of the other and, for a moist THM, of the
vapour's factor. WRF itself was not run.

**Test.** `test_both_of_wrfs_temperatures_get_the_analysis`.
