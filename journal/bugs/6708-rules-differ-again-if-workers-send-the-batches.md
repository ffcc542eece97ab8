# 6708. A script with stop rules gets other commits the second time, if another handle sends its batches

Status: replaced by [7100](../7100-scripts-say-what-they-mean.md)

Area: the client

**Who found it.** An outside test of the client.
Harm: wrong answer. Promise: P99, P68. Regression since 1fa55793: no.
**How it showed.** Three cycles of `observe(id=); run(100, stop=rule)` give 8, 16, 24. If a process pool calls `sim.observe` on the pickled handle, the second run gives 24, 24, 24. If each cycle calls `cluster.simulation(name, model, initial)` itself, it gives 8, 24, 24. Nothing warns. models.md promises the repeat only for one handle; the tutorial says "always".
**Cause.** python/stratus/client/script_place.py keeps the script's place in each handle. `_end_of_cycle` gives up when it has not seen the batches, and the ledger then answers with the newest stop.

**Why it stays.** The handle makes the calls of a program that only runs what a feeder sends, which must get the newest commit (3771). The cluster sees the repeated batches, but not whose script they belong to. A run would need an id, which is a feature.

**Test.** Among the known issues.
