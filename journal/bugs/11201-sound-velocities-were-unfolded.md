# 11201. Sound radial velocities were unfolded on a guess

Status: fixed

Area: files and the filter

**Found by** an outside test of ordinary files.

**How it showed.** A lone storm with no fold had two thirds of its gates moved by 52 m/s. A shower of 39 m/s passed as -5 m/s. A right `VRADDH` was moved by 16 m/s on one side of a front.

**Cause.** The profile took a storm's convergence for a uniform wind, and counted each sweep of it as new evidence. A prior of 12 m/s settled echoes by itself. Every jump of about a turn was a fold.

**Fix.** A storm's own flow is part of the model, and an echo is settled only if all likely readings agree ([11200](../11200-unfolding-only-on-evidence.md)). A fold must be smooth once it is undone. A field that is named as unfolded only loses gates.

**Test.** `test_a_storms_own_inflow_is_not_taken_for_a_strong_wind` and the four tests after it, in `tests/client/test_radar_folds.py`.
