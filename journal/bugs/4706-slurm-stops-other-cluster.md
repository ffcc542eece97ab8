# 4706. One `stratus slurm start` that ends stops every other cluster in its allocation, which exits with 0

Status: current

Area: tools for operators

**Who found it.** An outside test of the operator's tools.

- **Harm:** crash or hang (a running cluster is stopped; no data is lost)
- **Promise:** P186, P187. operations.md allows it: "Two clusters on one machine need different `--port`s."
- **How it showed:** In one allocation (salloc, or a batch script), `stratus slurm start --cluster forecast &`, then
  `stratus slurm start --cluster trial --port P+2 -- true`. When `true` ends, the forecast's nodes get SIGINT too. Its launcher prints
  "Stopping. The data stays on disk." and exits with 0. By the code, they get SIGTERM (a drain) if the trial has an overlapping job.
  The control, with the trial in another job on the same machines, passes. Slurm is a stand-in that numbers steps.
- **Cause:** python/stratus/launch/slurm.py, `_signal_step` (line 200) signals every step of the job named `stratus-nodes`, and all launchers use that one `STEP_NAME`.
  Also `serve` (line 104) ignores the step's status when there is no command: a job whose step was killed (status 137) exits with 0 too (seen once, by killing `srun`).

**Fix.** Each task prints its `SLURM_STEP_ID`, and the launcher signals that step alone. If a task's environment has no number, the step is the newest
of that name when the task starts. A job with no command has its step's status if the step ends by itself.

**Test.** `test_a_launcher_signals_only_the_step_of_its_own_tasks`, `test_a_job_whose_step_is_killed_fails`, and under a real Slurm
`test_a_cluster_that_ends_stops_no_other_in_its_allocation`.
