# 741. A revoked token's models went on compiling

Status: current

Area: security and limits

**How it showed.** A user sent several costly models, and the token was revoked. The node kept compiling them, for up to 280 s, and only then refused them.

**Cause.** A change that has been passed to the node outlives its connection, so that its outcome is logged. Closing the connection therefore no longer ended the compiler.

**Fix.** The gateway waits for the compiler or for the revocation, whichever comes first. Nothing has been proposed by then, so the outcome, 401, is true.

**Test.** `test_a_revocation_ends_the_compiling_of_its_tokens_models`.

**Cost.** Each create or fork that waits for the compiler looks through the tokens whenever the ledger changes.
