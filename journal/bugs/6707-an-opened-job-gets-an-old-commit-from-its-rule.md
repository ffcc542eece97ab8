# 6707. A job from `cluster.open` that resends a static batch gets the first cycle's commit from its stop rule, and runs nothing

Status: current

Area: the client

**Who found it.** An outside test of the client.
Harm: wrong answer. Promise: P100, P31; models.md "One from `cluster.open`, or whose `committed` was read, begins at the newest". Regression since 1fa55793: yes.
**How it showed.** An hourly job does `sim = cluster.open(name); sim.observe(climatology, id="climatology"); sim.run(sim.committed + 100, stop=rule)`.
1. If it then sends the hour's scan and runs the rule again, its backgrounds are commits 8, 8, 8 in place of 8, 16, 24.
2. If a feeder sends the scans, after a spin-up script of two cycles, its analyses are 8, 8, 8 in place of 24, 32, 40, and the acknowledged scans are never computed. Nothing warns. This is 3771 again.
**Cause.** python/stratus/client/script_place.py `finished_run`: `has_cycles_left` is true for any handle that has resent only the first batches, and overrides both `_is_at_start` and `has_looked`. With `has_cycles`, `_end_of_cycle` also ignores input that is waiting.

**Fix.** A handle from `cluster.open` that has read `committed` begins at the newest commit, whatever it has sent.
With only one of those signs, the same calls are those of a script of cycles that runs again (5746), and are answered so. The manual now says that.

**Test.** `test_a_job_that_sends_the_first_batch_again_goes_on_from_the_newest_cycle`.
