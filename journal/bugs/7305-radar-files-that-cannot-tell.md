# 7305. ODIM's lost `undetect`, UF cut between sweeps, and rays in transition gave wrong rows

Status: fixed

Area: files and the filter

**How it showed.** Empty gates at -20 dBZ were measurements. One sweep of two was a whole volume. Rays between sweeps, and gates behind the antenna, were placed.

**Cause.** Histograms guessed the code, and UF was trusted unless its last sweep was short.

**Fix.** The user states `undetect=`, and `whole=` or `sweeps=`. The default of 0 stays only for unsigned numbers in which 0 is the commonest, so that one stray 0 proves nothing. A sound copy in floats is refused too, since its bytes do not show that it is sound.

**Test.** `tests/client/test_radar_gaps.py`, `test_radar_folds.py`.
