# 4737. `stratus cycle --metrics` serves every token if the simulation is named `forecast`, whatever its readers

Status: current

Area: security and limits

**Who found it.** An outside test of the operator's tools.

- **Harm:** security (progress and counts, not cells)
- **Promise:** P72, P181; cycling-service.md: only "each token to which the cluster shows the forecast's metrics".
- **How it showed:** The shipped unit's options (`forecast.py --priority 1 --reader prometheus --metrics ...`). The token `guest` is no reader, and the nodes hide the forecast from it.
  The service answers it 200 with all `stratus_cycle_*` metrics. The control, with `--name storm`, is refused. This is not the known issue about having no `--reader`.
- **Cause:** python/stratus/service/metrics_server.py:46 admits a token if *any* sample has the label `simulation=NAME`. Every node gives every token
  `stratus_simulation_unreadable{simulation="forecast"}` (crates/http/src/routes/metrics.rs:115). Looking only at `stratus_simulation_committed` would do.

**Fix.** Only `stratus_simulation_committed` counts.

**Test.** `test_the_name_forecast_admits_no_stranger`.
