# 3769. Bad files end `stratus cycle` at every start, where they used to be set aside

Status: current

Area: the cycling service

- **Who found it:** An outside check of a fix.
**Class.** crash or hang (the forecast stops until an operator calls `set_aside`)

**Promise.** P167, P168

**What a user sees.**
1. Lifetime 4 and `--iterations 2`. The only file ever sent overflows in its own fourth iteration, alone, from the first state. The service exits with 1 at every start: "But it passes on commit 0, so the state has been spoilt since. The latest inputs were []". That is false, and against cycling-service.md's first row. Good files wait.
2. Lifetime 50 and the default retention. A feed sends a missing code for three cycles, which fails on any state, and then recovers. The third file ends the service, at every start. No state was spoilt. cycling-service.md describes this exit, but P167 and P168 forbid it, and it is no known issue.

**Cause.** Fix 3403, python/stratus/service/failures.py. 1: `_passes_on` (line 113) runs the suspect only from the failed cycle's start, not for as many iterations as it has had, and `_stop` is raised even if no other input came since that commit. 2: `_unproven` (line 72) stops although the trials ran and the file failed on every state.

**Does 1fa55793 have it?** No: it sets the files aside and takes the good one, in both cases.
- **Fix:** A file is tried from its own first iteration, and one that fails on every state is set aside.
- **Test:** `test_bad_files_are_set_aside_in_one_cycle_after_another`, `test_a_batch_that_fails_by_itself_in_its_second_cycle_is_set_aside`
