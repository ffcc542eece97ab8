# 3751. After a rescue, a LOST simulation that was running keeps a survivor's drain from ending

Status: current

Area: tools for operators

- **Who found it:** An outside test of the operator's tools.
- **Class:** crash or hang.
- **Promise:** P51 (a drain ends whenever two other machines stay).
- **Takes:** a rescue that marks a simulation LOST which had iterations to go. Then any drain of a survivor that holds some of its blocks, with four other machines up.
- **What a user sees:** the node is still `draining` after 60 s, and `lacking_copies` stays above 0. The drain ends as soon as the simulation is cancelled or deleted. If the lost simulation was idle, the drain ends by itself. The manual says nothing of cancelling it.
- **Cause (from reading):** the run of the lost simulation stays for good, though it can never start. `is_free` in `is_dispensable` (`crates/ledger/src/members/replicas.rs:119-124`) waits until the node is absent from each open iteration, and the run's start has two copies without it. `Ledger::rescue` (`crates/ledger/src/log/rescue.rs:91`) neither cancels nor fails such a run. I did not find out which of the two conditions holds it.
- **Showed:** 2 of 2, and twice more with a wait of 20 s; the control passed.
- **Fix:** A run is *stranded* if it has not committed since its blocks were abandoned, and lacks its model, a batch or a whole commit. Other runs and drains do not wait for it, and what is left of its start is copied. It is not cancelled, so it goes on if a node brings the data back.
- **Test:** `test_a_lost_forecast_holds_up_neither_other_runs_nor_a_drain`
