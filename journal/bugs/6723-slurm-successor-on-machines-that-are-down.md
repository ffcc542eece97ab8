# 6723. A Slurm job still stops while its successor starts, if the successor's machines are listed as down

Status: current

Area: tools for operators

**Who found it.** An outside test of the operator's tools.
Harm: crash or hang (the only copies stay on released machines). Promise: P187. Regression since 1fa55793: no.

**How it showed.** With the stand-in for Slurm. A job runs on n1 to n3. Its successor on n4 and n5 is killed, and is queued again on the same machines, as after preemption. The first job ends just after the new one has recorded them.
It says "Stopping" and exits with 0, and the successor does not come up. Control: the successor has n6 and n7, and the job hands over.

**Cause.** The fix 5403 is incomplete. `Deployment.await_successors` (python/stratus/launch/deployment.py) returns once the starting machines are members of any status. `has_others` then counts only those that are present.

**Fix.** The job waits until those machines are present, by the test that then decides on the handover.

**Test.** `test_a_job_that_ends_while_its_successor_starts_hands_over_to_it`.
