# 3744. With `invalid="drop"`, one bad row still refuses the whole batch in five ways

Status: current

Area: the client

- **Who found it:** An outside test of the clients.
- **Class:** other promise, in plain use
- **Promise:** P89
- **What a user sees:** The batch is refused for: a missing value in an integer field, or in a numeric `kind`, which pandas turns into floats; an unknown kind; a `None` latitude in a list; a value beyond `valid_range`, even in a field that may be missing. An integer variable with a `_FillValue` that xarray has opened is refused with no bad row at all.
- **Cause:** Checks of whole columns come before the node's check of rows: `crates/http/src/batch/packer.rs:130` (floats for integers), `client/kinds.py` (`_numbers`), `units.py` (`in_units`) and `client/columns.py` (`_is_masked_by_range`).
- **Showed:** 2 of 2 runs at 1fa55793, on three real nodes. The control passes: it sends only the good row of each.
- **Fix:** Whole floats with gaps are integers, `None` is a missing place, and a valid range marks missing values if the field or `invalid` allows them. A name that is no kind still refuses the batch, as the guide says: it is a mistake in every such row.
- **Test:** `tests/cluster/test_table_columns.py`.
