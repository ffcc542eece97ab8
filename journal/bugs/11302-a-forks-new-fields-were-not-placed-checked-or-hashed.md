# 11302. A fork's new fields were not placed, checked or hashed

Status: current

Area: forks and failed models

**How it showed.** An outside test of products and forks found it. On a mesh, a default with a value for each cell gave 698 of 700 cells another cell's value. On a grid, a profile was stored upside down and a larger map was cut. A default with one NaN was refused only after most pieces were filled, and the corrected call gave a patchwork. An edited default gave the old fork.

**Cause.** The defaults were read with no shape, grid or mesh, and only piece by piece, after the fork had been created.

**Fix.** They take the path of an assignment to the parent, and are all read and hashed before the request. The hash is the attribute `stratus_initial` of each new field, so nodes compare it as part of the definition. That costs one more pass over the new fields in the client.

**Test.** `test_a_forks_new_fields_get_each_cells_own_default`, `test_first_values_that_are_refused_leave_no_fork`, `test_a_fork_with_other_first_values_is_a_conflict`.
