# 6729. A cancelled Slurm job is killed before it hands over, if its successor has just lost a machine

Status: current

Area: tools for operators

**Who found it.** An outside check of a fix.
Harm: crash or hang. Promise: P187, P186. Regression since 1fa55793: unknown (the fix of 6723 brought it).
**How it showed.** With the stand-in for Slurm. A job has n1 to n3. Its successor is up on n4 to n7, and loses n7 in its first minute. The first job gets SIGTERM, and SIGKILL 30 s later, as with Slurm's default `KillWait`. It never begins to drain, and the cluster is left with no leader. 7f6ada3f hands over in 8 s, and the cluster goes on. It showed in one run of one, and the control has not been run.
**Cause.** `Deployment.await_successors` (python/stratus/launch/deployment.py) waits up to 60 s until every recently enrolled machine is present, although three others could take the data at once.

**Fix.** The job waits only until two other machines are up, which a drain needs. It counts them in its turn to leave, so it counts none that are leaving too.

**Test.** `test_a_job_does_not_wait_for_a_machine_that_its_successor_can_do_without`.
