# 7703. A backup, a rescue or a restore brought back revoked tokens

Status: current

Area: security and limits

**Who found it.** A reading of the documents, which told the operator to revoke them again.
Harm: security. Promise: P73.

**How it showed.** A token that was revoked after a backup worked again after `stratus restore`, and likewise after a rescue from a voter that had been off. A restore from the archive had it if the catalog lagged.

**Cause.** Only the ledger knew of a revocation.

**Fix.** The ledger keeps the hashes of revoked tokens, and so do every cluster folder and the catalog. Whoever finds one that the ledger lacks revokes it again. A revocation is confirmed only once the catalog has it.
The first version read the archive only in a new epoch. A rescued cluster with no simulations begins none until it has a second voter, so the token worked meanwhile. A rescue now makes the comparison due too.

Suspending every token after a restore was the other option. It needs no record, but stops the cycling service and all users, and leaves the operator to remember whom to keep out.

**What stays.** If all cluster folders are from the backup and there is no archive, nothing can know. A reader who was removed after the backup is back, like any other setting of a simulation.

**Test.** `tests/archive/test_revoked_tokens.py`.
