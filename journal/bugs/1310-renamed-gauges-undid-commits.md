# 1310. Renamed gauges undid the commits of existing simulations

Status: replaced by [1421](../1421-exact-sums-replace-the-gauges.md)

Area: the compiler

**How it showed.** Three nodes of d22336c3 committed six iterations of four models with a plain `Sum()` that reads the state. They were started again with the fix of
[journal 1302](1302-every-observation-that-emits-is-probed.md). A floor, a pulse and a converged misfit were back at commit 0, and had "stopped at iteration 1". The fourth model, with large values, was "not valid".
Folders of 0.2.0 have no gauges, and were not affected.

**Cause.** That fix renamed the statistics that follow a gauge. A stored model kept the old names, so it seemed to have no excuses. The ledger judges each commit as it applies the log, and now refused commits that it had confirmed.
The names are also a part of the model that a script must match to resume.

**Fix.** The names are the old ones again. Findings are counted above the lowest 25 bits, and a count of excuses in those bits has the verdict that it had. So a log gives the same ledger, and new iterations are judged by findings.

**Test.** `commits_that_count_excuses_keep_their_verdicts` and `test_a_gauge_keeps_the_names_that_stored_models_have`. In the folder above, all four simulations kept their commits, were resumed by their scripts, and reached the bits of the old reference.

**Cost.** A gauge has eight or nine statistics again, not seven. Their names no longer say what they hold.
