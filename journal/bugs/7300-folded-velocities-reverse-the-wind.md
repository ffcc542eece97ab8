# 7300. Folded velocities reversed the wind

Status: fixed

Area: files and the filter

**How it showed.** With a Nyquist velocity of 16 m/s, a west wind of 25 m/s was analysed as an east wind.

**Cause.** Every reader took velocities as they were stored. IODA and DART's files were not checked either.

**Fix.** `radar.read` unfolds, leaves out or refuses ([7300](../7300-unfolding-radial-velocities.md)). `observations.read` refuses a file that shows folds.

**Test.** `tests/client/test_radar_folds.py`, `test_observation_files.py`, and the command and the service in `tests/cluster/test_doubtful_inputs.py` and `tests/service/test_files.py`.
