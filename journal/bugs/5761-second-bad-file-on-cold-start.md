# 5761. After a cold start, two bad files in a row stop all cycles, and good files are blamed

Status: superseded by [7600](../7600-one-sound-state.md)

Area: the cycling service

**Who found it.** An outside check of a fix.
Harm: other (cycles stop). A variant that fix 5734 misses. Its journal entry admits it under "Cost".
Promise: P167, P168.
How it showed: as 5734, with a second file of fill values four cycles later. The service exits, and says to restore from before good-0 to good-3. Control: a first guess with rain.
Cause: `_follows_a_culprit(suspect) or ...` in `_passes` (python/stratus/service/failures.py:138) lets a trial in which the file has no effect clear it.

**Fix.** In part. Only a second file in a row that has no effect on an earlier state is treated otherwise, and the service always exited for that.
It now searches the analyses after that state for the first on which the file has an effect.

| the file | the service |
|---|---|
| passes there | exits, and names that commit |
| fails there, and other files have counted since | sets it aside |
| fails on what the model makes of the earlier state in one cycle with no input | sets it aside |
| none of these | exits, as before |

**What stays open.** The search ends at an analysis that is gone, as with no `--export`. A good file might have passed on that one, and then a spoilt state would cost every file that reads it.
To go on regardless was tried first, and was given up for that reason: an exit loses nothing, and `set_aside` cannot be undone. Copies of the first analyses in `.stratus/` would end this case.

**Test.** `tests/service/test_cold_start.py`. `test_two_bad_files_in_a_row_are_set_aside_though_the_spin_up_is_gone` is expected to fail.

**Cost.** About four trials for each doubling of the spin-up's length. If the very cycle that first gives a good file an effect also spoils its cells, and files elsewhere count afterwards,
then each such file is set aside. It fails wherever it has an effect, so no trial tells it from a bad file.
