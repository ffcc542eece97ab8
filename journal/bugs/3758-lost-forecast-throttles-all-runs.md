# 3758. After a rescue, a LOST forecast stays "running", and holds every ordinary run to two iterations a second

Status: current

Area: leaders and links

- **Who found it:** An outside test of the operator's tools.
- **Class:** other promise.
- **Promise:** P117 ("the others go on"), weakly: they do go on, but very slowly, behind a run that can never commit.
- **Takes:** a rescue that marks a simulation of priority 1 as LOST while it had iterations to go.
- **What a user sees:** a new 8x8 simulation is at 60 of 300 after 30 s, "making way for a simulation of higher priority". After `cancel` of the lost forecast it ends in 5 s. The manual says nothing of cancelling it.
- **Cause:** as in ops-lost-run-blocks-drains-after-rescue, the lost run is kept. `is_forecast_running` (`crates/ledger/src/simulations/run.rs:214-217`) counts it as working, though blocks of its start have no holder. A fix should keep what now works: such a run goes on when a node with its data is added later.
- **Showed:** 2 of 2; the control passed.
- **Fix:** A run is *stranded* if it has not committed since its blocks were abandoned, and lacks its model, a batch or a whole commit. Other runs and drains do not wait for it, and what is left of its start is copied. It is not cancelled, so it goes on if a node brings the data back.
- **Test:** `test_a_lost_forecast_holds_up_neither_other_runs_nor_a_drain`
