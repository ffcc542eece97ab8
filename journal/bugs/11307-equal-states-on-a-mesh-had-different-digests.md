# 11307. Equal states on a mesh had different digests

Status: current

Area: files and the filter

**How it showed.** An outside test of meshes and the ensemble filter found it. An adaptive filter from member files and its own export had equal cells and two digests.

**Cause.** A default that was one number filled the empty slots too. Every other source leaves zeros there.

**Fix.** Empty slots are zeroed as the cells are packed, so the stored hash of the initial state is unchanged. A default with labels is placed like any array.

**Test.** `test_a_default_is_placed_and_leaves_the_empty_slots_as_any_source_does`.
