# 10002. A test killed the service before it had started

Status: current

Area: checks and costs

**How it showed.** `test_nothing_is_skipped_or_repeated_through_kills_and_bad_files` ran into its limit of 900 s, at a load of 110 on 32 cores. It had done three cycles of twelve, and 7,400 files were waiting.

**Cause.** The test killed the service 1 to 8 s after it had launched it, and delivered ten files a second all the while. Under that load Python needed longer to start, so nearly every life ended before it had done anything.
The few that lived took their files as they should.

**Fix.** Every second life is counted from the service's first line in its log. The others still end at any moment of the start, and the files, the faults and the assertions are the same.
It then passed 20 times of 20, under a similar load.
