# 4706. One `stratus slurm start` that ends stops every other cluster in its allocation, which exits with 0

Status: open

**Who found it.** An outside test of the operator's tools.

- **Harm:** crash or hang (a running cluster is stopped; no data is lost)
- **Promise:** P186, P187. operations.md allows it: "Two clusters on one machine need different `--port`s."
- **How it showed:** In one allocation (salloc, or a batch script), `stratus slurm start --cluster forecast &`, then
  `stratus slurm start --cluster trial --port P+2 -- true`. When `true` ends, the forecast's nodes get SIGINT too. Its launcher prints
  "Stopping. The data stays on disk." and exits with 0. By the code, they get SIGTERM (a drain) if the trial has an overlapping job.
  The control, with the trial in another job on the same machines, passes. Slurm is a stand-in that numbers steps.
- **Cause:** python/stratus/launch/slurm.py, `_signal_step` (line 200) signals every step of the job named `stratus-nodes`, and all launchers use that one `STEP_NAME`.
  Also `serve` (line 104) ignores the step's status when there is no command: a job whose step was killed (status 137) exits with 0 too (seen once, by killing `srun`).
