# 3733. A state of integers that the user edited and saved with xarray is refused as a damaged export

Status: current

Area: the client

- **Who found it:** An outside test of the clients.
- **Class:** other promise, in plain use
- **Promise:** P69 and P67
- **What a user sees:** With a model whose fields are all integers (an automaton), `state = sim.read().load()`, an edit, and `state.to_zarr("seed.zarr")` give a sound store. As `initial` it is refused: "The export ... is incomplete or damaged". With a floating field it is taken.
- **Cause:** `client/export_store.py:131` tells xarray's stores from manifest-less exports only by the `_FillValue` that xarray gives to floats.
- **Showed:** 2 of 2 runs at 1fa55793, on three real nodes. The control passes: it has a floating field.
- **Fix:** A commit of integers alone has an attribute that no export has. A fill value in their encoding was tried first (4754). Integers alone that are opened from an export or a commit's URL, edited and saved have the very files of a damaged export without a manifest. That refusal now names both causes.
- **Test:** `test_an_edited_commit_of_integers_starts_a_simulation`.
