# 11514. A fork that moved fields mistook a repeated assignment

Status: current

Area: forks and failed models

**Who found it.** An outside test of products.

**How it showed.** After a fork put a new field first, an inherited assignment that was sent again got 409. The same id and values for the field that now had those bytes were acknowledged, and never applied.

**Cause.** An assignment's fingerprint named its fields by their places in a cell.

**Fix.** From storage format 12 on, it has their names. An assignment that an earlier release took keeps its fingerprint, which is still recognised, by places as before.

**Test.** `test_a_fork_that_moves_fields_keeps_its_probes_and_knows_its_assignments`.
