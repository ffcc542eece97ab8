# 3743. A fork with another model keeps the old model's units

Status: current

Area: forks and failed models

- **Who found it:** An outside test of the clients.
- **Class:** wrong answer, in plain use
- **Promise:** P69 and P41
- **What a user sees:** `fork(model=)` with a model that declares degC, from one that declares K. The fork takes a field in K, and refuses one in degC because "the model declares K". Resuming a simulation with such a model is no conflict either, and its Datasets keep K.
- **Cause:** Field attributes are set only for a new simulation (`client/definition.py:43`). `Simulation.fork` sends only the compiled model, and nothing compares the attributes.
- **Showed:** 2 of 2 runs at 1fa55793, on three real nodes. The control passes: it has degC in both models.
- **Fix:** A fork or a resumption whose model declares other units is a conflict, since the cells are in the old ones.
- **Test:** `test_a_model_with_other_units_neither_resumes_nor_forks_a_simulation`.
