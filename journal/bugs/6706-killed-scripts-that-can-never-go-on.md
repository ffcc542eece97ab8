# 6706. After one kill, five plain cycling scripts fail in their first cycle every time that they are started

Status: replaced by [7100](../7100-scripts-say-what-they-mean.md)

Area: the client

**Who found it.** An outside test of the client.
Harm: crash or hang. Promise: P99; tutorial.md "You can always run a script again". Regression since 1fa55793: no.
**How it showed.** Each has six cycles, the default retention, and is killed in the fifth. Each succeeds if it is not killed.
1. `run(n); untag("an"); tag("an", n)`, killed between the last two: `ExpiredError` for commit 50.
2. `run(n); tag(f"c{k}", n); untag(f"c{k - 2}")`, which keeps the last two analyses: the same.
3. `run(n); tag("bg", n); run(n + 5); untag("bg")`, killed while the tag is held: `ConflictError`.
4. `run(n, wait=False); wait(n); tag(f"c{k}")`: `ConflictError`. So is `tag("start")` before the first `run`.
5. `state = run(n); assign({"t": state.t + 1}, id=...)`: `ExpiredError`, though that id is acknowledged.
**Cause.** 1 to 3: python/stratus/client/keeping.py `repeated_tag` passes over only a tag that the handle found and has untagged. 4: simulation.py `tag` relies on `_reached`, which only a waiting `run` sets. 5: `assign` hashes the cells before it looks the id up.

**Fix.** Of all but case 3. A script that may be running again is only warned of an expired commit that it has passed. Its place counts runs that do not wait. An acknowledged id needs no cells if their commit has expired.

Case 3 stays while its commit is retained. Those are also the calls of a job that uses a taken name by mistake. Moving the tag would lose that job's commit, and passing the call over is what caused 6703. The refusal names the tag, and loses nothing.

**Test.** `test_a_script_goes_on_wherever_its_runs_were_ended`, `test_an_assignment_counts_once_although_its_source_has_expired`, and case 3 among the known issues.
