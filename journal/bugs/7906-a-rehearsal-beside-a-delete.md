# 7906. A rehearsal fails if the archive's cluster deletes a simulation meanwhile

Status: current

Area: the archive

**Who found it.** [The outside check](../7900-an-outside-check-of-the-new-rules-together.md), on e604dd32.
Harm: a needless error.

**How it showed.** Beside a sweep that deletes its forks, three of four calls of `archive.restore(read_only=True)` ended with "the archive has no simulation". A repeat after the sweep worked.

**Cause.** The client takes the names from one catalog, and each is then looked up in the newest.

**Fix.** A read-only restore drops the names that have left the catalog.

**Test.** `test_a_rehearsal_leaves_out_a_simulation_that_is_deleted_meanwhile`.
