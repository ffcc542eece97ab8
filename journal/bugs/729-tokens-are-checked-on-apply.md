# 729. A revoked token could still make changes

Status: current

Area: security and limits

**How it showed.** A client sent the headers of a request, waited until its token's revocation had returned, and sent the body. In 10 of 10
attempts it started a run that nobody cancelled, or expired commits.

**Cause.** The token was checked once, when the headers arrived.

**Fix.** A proposal carries the hash of its named token, and the ledger refuses it with `Error::Revoked` if no token has that hash. This covers changes,
batches, pieces, pins and releases. The log orders a change against a revocation, so no time has to be trusted. Batches of two tokens do not share a parcel.

**Tests.** `test_a_body_that_is_held_back_until_the_revocation_has_no_effect`, `a_command_of_a_token_is_refused_once_the_token_is_revoked`.

**Cost.** 32 bytes in each such proposal, in a field that format 7 adds. A change that was sent before a revocation, and is logged after it, is now refused.
