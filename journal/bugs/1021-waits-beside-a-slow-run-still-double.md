# 1021. Waits beside a slow run still double

Status: superseded by [1780](../1780-turns-for-work-that-does-not-fit.md)

Area: leaders and links

**How it showed.** One user's slow run filled the memory of three real nodes. Another user asked for one iteration of 4,096 cells, four times. She waited 37 s, 55 s, 96 s and about 180 s.
The operations guide said that small runs fit beside such a run.

**Cause.** A run that overstays is allowed twice as long after each restart ([637](637-a-run-that-overstays-is-restarted.md)). A run that is alone may take more than the pools that runs share,
and then nothing fits beside it, however small.

**What no rule can do.** An iteration cannot be set aside and resumed. If two runs do not fit together, either the slow one never commits, or the other waits for one whole iteration of it at some time.
The doubling only puts that off, and a higher priority never waits.

**What we did not try.** A very small run could be let past the pools. Its nodes may then pass `--memory`, or postpone its kernel and its steps. It would also no longer count as waiting, so nothing would
restart the slow run for it. Either is worse than the wait, and there was no time to rule them out.

**Test.** `tests/known_issues/scripts/slow_run_that_fills_the_memory_delays_others_ever_longer.py`, which is expected to fail.
