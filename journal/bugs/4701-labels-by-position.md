# 4701. Labelled columns are still paired by position: members first, or an index with another name

Status: current

Area: the client

**Who found it.** An outside test of the clients.

**Harm:** wrong answer

**Promise:** P69, P142; CHANGELOG: "Labelled columns are paired by label" (the fix of 3701 is incomplete)

**How it showed:** A dict batch has `x` for stations a, b, c, and values for c, b, a. (1) If the values are a DataArray of (member, station), as `xr.concat(per_member, 'member')` gives for `hx`, each station gets another station's members. Transposed, it is right. (2) If the values are a Series whose index has no name, while that of `x` is called `station`, they are paired by position too; pandas pairs them by label. No error in either.

**Cause:** python/stratus/client/columns.py:184 and 189, `_paired_by_label`: it looks only at `column.dims[0]`, which is the members' dimension, and groups columns by `(*index.names, len(index))`, so equal labels under another name are never compared.

**Control:** the DataArray is transposed, and both indexes have the same name.

**Fix.** A vector's rows are its dimension that is not the members'. Indexes with the same labels are paired under any names, unless one is only pandas' row numbers.

**Test.** `test_columns_are_paired_by_label_with_members_first_or_an_index_of_another_name`.
