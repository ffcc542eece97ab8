# 6505. Three seeds break the simulator's checks of the voters

Status: open

**Who found it.** The simulator, at af4a8c1f.

**How it showed.** In 1799519496227323 and 1799520133320133 a lost voter is never replaced, as at 7f6ada3f. In 1799521399640094 six voters are wanted, which the check calls too few. That may be a regression.

**Cause.** Unknown. `stratus-simulator --trace SEED` replays each.
