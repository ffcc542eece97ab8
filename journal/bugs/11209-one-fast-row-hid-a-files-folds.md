# 11209. One fast row hid the folds of an observation file

Status: fixed

Area: files and the filter

**Found by** an outside test of ordinary files.

**How it showed.** 799 of 1,440 folded velocities passed, since one row exceeded the Nyquist velocity. A sound convergence line was refused as folded.

**Cause.** Any faster row made the whole file count as unfolded. Any box with both extremes counted as a fold.

**Fix.** Faster rows are only left out of the search. A fold needs near neighbours at opposite extremes. If over 1% of the rows are faster, 5% of the boxes must show one.

**Test.** `test_folded_velocities_in_a_file_of_observations_are_refused`.
