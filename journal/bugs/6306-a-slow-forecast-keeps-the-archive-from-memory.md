# 6306. A slow forecast that fills the memory stops the archiving of other simulations

Status: current

Area: the archive

**Who found it.** A review of the turns for memory, which suspected that any slow run might starve the archive.

**How it showed.** Two nodes of 128 MiB were filled by a run whose iteration did not end. The other simulations had states of 32 MiB.

| the slow run | the archive |
|---|---|
| ordinary | It waited 20 s for its turn, and then wrote 13 states in 7 s. That is no starvation |
| a forecast | It wrote the forecast's state after 22 s. It had not written the one ordinary state after 90 s, and showed a growing `lag_s` with no error |
| a forecast, beside chunks of 4.5 MB in place of 8 MiB, on a slightly smaller grid | Both were written in 23 s |

**Cause.** A chunk or a batch that the headroom does not cover needs a loan. The archive asks for that at its simulation's priority, to which a forecast does not yield.
Nothing expires meanwhile, and nothing is reported as archived too early.

**Fix.** No run gets the headroom, which covers an eighth of a node, and so the largest batch that the node accepts. Writing needed three times that. Now a parcel is read in slices of 4 MiB and encoded in row groups of 1 MiB, each of which is then freed, and
a chunk is in two forms at a time. So one piece always fits, and takes no loan. Only a batch that was accepted before a smaller node joined can need one. These were not built:

| option | why not |
|---|---|
| Ask at the highest priority, as pruning does | Any user's large state would then restart the forecast's iteration (P61) |
| Smaller chunks | Stores that are half written must keep their chunks, and a large batch would wait as before |
| Leave the archive's share out of what runs get | Forecasts that fit today would be paused |

**Test.** `test_a_simulation_is_archived_beside_a_slow_forecast_that_fills_the_memory`.

**Cost.** In three runs of that test, nodes of 128 MiB that held 95 MiB peaked at 102 to 121 MiB while they archived. The forecast's own first iteration had taken them to between 116 and 141 MiB, which is another known issue, so the test does not assert on the peak.
