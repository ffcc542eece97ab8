# 3755. If the program was installed again under running nodes, a rescue's survivor exits, and the command hangs

Status: current

Area: tools for operators

- **Who found it:** An outside test of the operator's tools.
- **Class:** crash or hang. Minor: nothing is lost, and a supervisor would start the node.
- **Promise:** P32; step 4 of "Rescue" ("each survivor ... restarts itself, under the same process id").
- **Takes:** `stratus-node` has been replaced, even by the same bytes, since the node started. upgrades.md says to install first and then restart one at a time.
- **What a user sees:** after `--confirm` the founder exits with 1 and only "No such file or directory (os error 2)". The command still waits after 60 s (its limit is 600 s).
- **Cause:** `crates/server/src/run.rs:141` executes `current_exe()`, which Linux then gives as `PATH (deleted)`. `/proc/self/exe` would work.
- **Showed:** 2 of 2; the control passed.
- **Fix:** A survivor executes `/proc/self/exe`, as its decoders do.
- **Test:** `test_the_last_ledger_outlasts_a_failed_order_and_a_new_installation`
