# 3507. Radial velocities were taken on trust

Status: current

Area: files and the filter

**Found by.** An outside test of the file readers.

**How it showed.** Shares of the Nyquist velocity were read as m/s. Rainbow's gates were averaged across a fold. `VEL`
was preferred to an unfolded field.

**Cause.** Some readers never read the Nyquist velocity, and the order of preference went by format.

**Fix.** Shares are scaled or refused. Rainbow and GAMIC give their Nyquist velocity, and a sweep's extreme stands for
an unknown one. Every unfolded name comes first.

**Test.** `tests/client/test_radar_gaps.py`.
