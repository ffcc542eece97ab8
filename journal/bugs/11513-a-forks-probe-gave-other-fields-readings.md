# 11513. A fork's probe gave other fields' readings

Status: current

Area: forks and failed models

**Who found it.** An outside record of requests under load, and an outside test of products.

**How it showed.** In a fork that added or dropped a field, an inherited probe of `u`, `v` and `t` gave all three as `t`, for iterations that did not exist. A probe of all fields raised `ZeroDivisionError`. The stored readings were right.

**Cause.** A probe keeps its fields as ranges of a cell's bytes, and a fork joins neighbouring ranges. The nodes recorded every field within a range, but the list of probes named only the fields that were equal to one.
For the same reason, adding that probe again in the fork was a conflict.

**Fix.** `Fields` alone now says which values and fields its ranges stand for, and every reader asks it. So forks that are already stored are listed rightly too.

**Test.** `test_a_fork_that_moves_fields_keeps_its_probes_and_knows_its_assignments`.
