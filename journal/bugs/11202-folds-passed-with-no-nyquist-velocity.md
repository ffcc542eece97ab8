# 11202. Folds passed if no Nyquist velocity was stated

Status: fixed

Area: files and the filter

**Found by** an outside test of ordinary files.

**How it showed.** A shower of 22 m/s passed as -5 m/s, though the file gave its pulse rate and its frequency.

**Cause.** Only ODIM's wavelength in centimetres was used. With no Nyquist velocity and no visible fold, all velocities were taken. A stated 0.1 m/s was believed.

**Fix.** One function gives the Nyquist velocity of CfRadial's and ODIM's pulses. One under 3 m/s counts as not stated. With none, the volume must rule out a low one, and no gate is changed. IRIS's flag for two rates counts only if it is one of the three that exist.

**Test.** The last three tests of `tests/client/test_radar_folds.py`.
