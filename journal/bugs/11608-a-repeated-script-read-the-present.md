# 11608. A repeated script exported the forecast over its analysis

Status: current

Area: the client

**How it showed.** An outside test of the client found it. `export`, `derive` and `diagnostics` with no commit gave the newest commit in a second run. A fork with `later_batches` that had been deleted took all later cycles' batches.

**Cause.** These calls never asked the handle's position.

**Fix.** One function gives a handle that is behind the commit that it has just run to, or refuses. `read` and `fork` use that commit too, and keep the present if there is none, since a resumed simulation is usually read at once. Such a fork is refused.

**Test.** `test_calls_with_no_commit_give_the_first_runs_answers` and the two tests after it.
