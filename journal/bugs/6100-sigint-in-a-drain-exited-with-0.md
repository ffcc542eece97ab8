# 6100. SIGINT during a drain ended a node with status 0 (K10)

Status: current

Area: voters and members

**Who found it.** An outside reading of the operator's guide.

**How it showed.** P51 lets the disk of a node that exits with 0 be discarded. A node that got SIGINT in a drain exited with 0, and the cluster still needed its copies and its vote.
A Slurm job also exited with 0 if a node was killed in its handover, as long as the next job had a leader.

**Cause.** Status 0 meant both "drained" and "stopped as asked". The Slurm launcher excused every status but 3, since it may be that of a machine that was lost long ago.

**Fix.** Only a finished drain gives status 0. After SIGINT a node exits with 3 if it knows of a drain, and otherwise ends by that signal.
After any failed task, the Slurm launcher asks whether the machines that ran when the handover began have left.

| option for a plain SIGINT | outcome |
|---|---|
| 0, unless the node knows of a drain | A node that lags, is cut off or has just restarted has not heard of `stratus drain`, and would still exit with 0 |
| Always 3 | `systemctl stop` would leave the unit failed. With `SuccessExitStatus=3`, systemd would call a failed drain a success |
| **End by the signal** | systemd documents that as a clean stop, so installed units need no change |

**Tests.** In `test_restarts.py`, `test_a_drain_that_is_interrupted_says_to_keep_the_folder` and `test_a_node_that_has_not_heard_of_its_drain_does_not_claim_to_be_drained`.
In `test_deployment.py`, `test_a_job_whose_node_is_killed_in_its_drain_fails`. The audit now takes an end by SIGINT for an orderly stop, and the test of a blocked log requires it in place of 0.
Neither systemd nor a real Slurm was run.

**Cost.** A shell reports 130 for a node that SIGINT has stopped. A Slurm job that loses a machine just before or during its handover exits with 3.

**What stays.** A job with no other beside it has nowhere to put its data ([3651](3651-a-slurm-job-that-could-not-hand-over-exited-with-0.md)).
By reading, a node that has handed over its data, has asked to leave, and is then removed and forgotten, takes that for its departure. The cluster no longer counts its disk.
