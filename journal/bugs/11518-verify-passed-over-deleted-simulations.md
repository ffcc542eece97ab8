# 11518. Verification passed over deleted simulations

Status: current

Area: the archive

**Who found it.** An outside test of the operator's tools.

**How it showed.** A bit flipped in each copy of a deleted simulation's batch, one after the other. `stratus archive verify` passed both times and mended nothing, and `undelete` then failed.

**Cause.** It went through the simulations of the ledger. Of a deleted one, a branch or one that a restore had left out, it read only the record. The archive has the only copy of those.

**Fix.** It also verifies each history that can be undeleted, with the definition and the settings that the archive has of it.

**Test.** `test_a_deleted_simulations_files_are_verified_and_mended`.
