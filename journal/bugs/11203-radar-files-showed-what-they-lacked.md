# 11203. Radar files showed what they lacked, and were not heeded

Status: fixed

Area: files and the filter

**Found by** an outside test of ordinary files.

**How it showed.** NEXRAD with the cuts 1, 2 and 4, and ODIM with two of its three scans, passed as whole. In ODIM that xradar wrote, 57,600 empty gates became measurements. 4,000 gates that a user had filled in xradar's tree were emptied again.

**Cause.** No reader compared its sweeps' numbers or count. The guess that 0 was the lost code counted the gates of `nodata` as evidence. A tree took all its file's gaps, also those that xradar shows as NaN.

**Fix.** NEXRAD, ODIM, GAMIC and UF report a gap in their numbers or their count. If 0 is `nodata`, a number that stands out has the file refused. Where xradar shows NaN, differing values are the user's, and a single value has the tree refused.

**Test.** `test_a_volume_that_shows_a_missing_sweep_is_refused`, and the last two tests of `tests/client/test_radar_trees.py`.
