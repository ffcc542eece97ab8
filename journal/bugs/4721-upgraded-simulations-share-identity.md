# 4721. After an upgrade, simulations of different clusters share one identity, and `stratus cycle` replaces its analyses with another cluster's

Status: current

Area: the client

**Who found it.** An outside test of the operator's tools.

- **Harm:** wrong answer
- **Promise:** P173, P83, P151; http.md: "`identity` names only this simulation".
- **How it showed:** Two clusters of 1fa55793 (real and staging) each have a `forecast` as their first simulation, with other initial states. Both are upgraded.
  Both then have the identity `1-0000000000000000`. The upgraded service runs on the real one, and is then started once with the staging cluster's folder.
  It is not refused: it sends all files again, repeats every cycle, and publishes them under the old dates. Analyses 3, 6, 9 changed from 3, 6, 9 to 1003, 1006, 1009. Exit 0.
  The control (both made by the new release) is refused. So fixes 3319 and 3401 never apply to a forecast that exists today, for its whole life.
  By the code, handles and Zarr paths have the same gap, as they send the same identity.
- **Cause:** `birth` stays 0: crates/ledger/src/formats/mod.rs:168 (`upgrade_to`) gives old simulations none, and service/journal.py:38 writes the same zeros.
  service/cycles.py:127 `_has_history` passes whenever the other simulation is behind the journal's first cycle, since commit 0 is never compared.
  (If it is further on, the digest of a published cycle refuses it.)

**Fix.** The journal records the simulation's first digest and seed, and compares them before anything is sent. A journal that has just been upgraded learns them only once the simulation has a published analysis. If the first cycle has to be repeated for that, and the same inputs give another digest, the service exits before it publishes. A random identity at the upgrade was rejected: a backup or an archive from before the upgrade would come back with another, and be refused. So a handle can still reach an upgraded simulation of another cluster, if that has the same address and token.

**Test.** `test_another_simulation_with_the_same_identity_is_refused`.
