# 3322. Manifests lacked a fork's options and the last stop

Status: current

Area: the archive

- **Found by.** An outside test of the archive.
- **How it showed.** After a restore, repeating a `fork` was a conflict, and repeating `run(stop=...)` gave a later commit.
- **Cause.** No manifest had them. The options also named the parent by its id in the ledger.
- **Fix.** Manifests have both, and the options name the parent's public id. Forks that an earlier release archived get their options with their next manifest.
- **Test.** `test_a_restored_simulation_has_its_origin_and_its_stop_but_no_other_handles`.
