# 5761. After a cold start, two bad files in a row stop all cycles, and good files are blamed

Status: open

**Who found it.** An outside check of a fix.
Harm: other (cycles stop). A variant that fix 5734 misses. Its journal entry admits it under "Cost".
Promise: P167, P168.
How it showed: as 5734, with a second file of fill values four cycles later. The service exits, and says to restore from before good-0 to good-3. Control: a first guess with rain.
Cause: `_follows_a_culprit(suspect) or ...` in `_passes` (python/stratus/service/failures.py:138) lets a trial in which the file has no effect clear it.
