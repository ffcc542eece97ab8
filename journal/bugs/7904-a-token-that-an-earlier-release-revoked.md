# 7904. A token that 7741e765 revoked comes back with a backup

Status: current

Area: security and limits

**Who found it.** [The outside check](../7900-an-outside-check-of-the-new-rules-together.md), on e604dd32.
Harm: security. Promise: P73.

**How it showed.** Back up the nodes, revoke a token with 7741e765, upgrade, and return to the backup. The token works, although the archive and `members/` were not put back.

**Cause.** That release kept no hash of a revoked token. Its catalog only lacks the token.

**Fix.** None is possible, as that release kept no record. SECURITY.md and the upgrade steps say to revoke such tokens again.
