# 6713. After an upgrade, a URL from before a `set_aside` of 1fa55793 still calls its retained commit expired

Status: current

Area: forks and failed models

**Who found it.** An outside test of the operator's tools.
Harm: other. Promise: P7, P11 (what is left of K48). Regression since 1fa55793: no.

**How it showed.** 1fa55793 gives `sim.url(19)`, and then sets a batch aside at 24. After the upgrade, at commit 29 with a retention of 100, that URL answers 410, "has expired", as it did before the upgrade.
`sim.read(19)` and a new `sim.url(19)` work. Control: the present release sets the batch aside, and the URL works.

**Cause.** The commit belongs to a predecessor. Of the HTTP routes, only `recall` and `fork` ask `Ledger::predecessor_with` (http/src/routes/recall.rs, definitions.rs); the Zarr route does not.

**Fix of the old URL.** The Zarr route looks for the predecessor that has the commit, and reads there. `test_a_simulation_that_format_9_made_its_own_fork_goes_on` opens such a URL with xarray.
