# 5717. After the upgrade from 1fa55793, no model with stages or substeps can be resumed, `multi_doppler` included

Status: current

Area: the compiler

**Who found it.** An outside test of the clients.

- Harm: other (every such script stops, and is told to delete a sound simulation). Promises: P41, P99, P175.
- How: the unchanged script gets "exists with another model; choose another name, or delete it first", and is told that the stored results may be wrong. They are not.
- Cause: python/stratus/model/definition.py:238: `it.compile(ndim)` lacks `interface=interface`, so the sweeps are compiled for version 4, and the stored ones are of 3.

**Fix.** The sweeps are compiled for the interface that was asked for.

**Test.** `test_a_model_with_substeps_gives_the_stored_module`.
