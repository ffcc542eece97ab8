# 1062. A small gateway received cones that only the large nodes could hold

Status: current

Area: memory

**How it showed.** A gateway of 128 MiB, beside nodes of 8 GiB, read 4 MB of one field of an old commit. The state had 16 fields. The gateway reached 155 MiB.

**Cause.** Both machines that compute a cone answer with every field. Each checks the cone against its own memory. The gateway had reserved only the one field.

**Fix.** A gateway asks for no cone whose two answers would take over an eighth of its own memory (`recompute/window.rs`). A replay then serves the read, one field at a time.
Where all nodes have the same memory, the other nodes refused such a cone already.

**Test.** `test_a_small_gateway_takes_no_cone_whose_other_fields_do_not_fit` fails without the fix.

**Cost.** Such a read takes as long as a replay.
