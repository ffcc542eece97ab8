# 7901. A cluster that has lost its archive confirms a revocation, and a restore undoes it

Status: current

Area: security and limits

**Who found it.** [The outside check](../7900-an-outside-check-of-the-new-rules-together.md), on e604dd32.
Harm: security. Promise: P73.

**How it showed.** Return to a backup with `stratus restore`, and do not take the archive over yet. Or copy the voters back, so that the archive is ahead. `revoke_token` then returns with no error.
A new cluster that is restored from the archive accepts the token.

**Cause.** The route takes a successful `update_catalog` to mean that the catalog has the revocation. It also succeeds when the cluster may not write to its archive.

**Fix.** In a cluster that has lost its archive, a revocation takes effect and ends with 409.

**Test.** `test_a_cluster_that_has_lost_its_archive_revokes_a_token_but_does_not_confirm_it`.
