# 4716. A commit that is picked from a series starts a simulation with the wrong periodic axes

Status: current

Area: the client

**Who found it.** An outside test of the clients.

**Harm:** wrong answer

**Promise:** P103 (a read of several commits is like reading each alone), P69

**How it showed:** On a periodic ring, `initial=sim.read(2)` gives a periodic simulation. `initial=sim.read([1, 2]).sel(iteration=2)` gives one with edges, with no warning, so the next step differs from `np.roll`. A global grid that was made with `periodic=False` becomes periodic, and evenly spaced `levels` are lost. The Dataset of `stratus.reference` has the same faults.

**Cause:** python/stratus/client/series.py:179 does not add `stratus_periodic`, as state.py:197 does, and `fields.is_commit` needs `stratus_digest`.

**Control:** the commit is read alone.

**Fix.** See 4507. The grid of a series and of the reference's Dataset is also taken as it is labelled, as a commit's is.

**Test.** `test_every_dataset_of_a_state_starts_a_simulation_on_its_grid`.
