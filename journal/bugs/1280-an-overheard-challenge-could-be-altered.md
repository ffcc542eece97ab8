# 1280. An overheard challenge could be altered

Status: current

Area: security and limits

**How it showed.** A program listened at a stopped node's port, which needs no privilege, and got a client's challenge. With another `dialled` in it, a running node answered 200 or 403.
So somebody with no token could ask whether any address was a member's, and get proofs for addresses of their choice. SECURITY.md requires a token for all but the health check.

**Cause.** The signature of [1083](1083-a-proof-needs-the-token.md) covered only the nonce.

**Fix.** It covers `dialled` too, so every request that a node answers was made by a token's holder, word for word.

Such a request can still be passed on, or repeated. A node cannot tell a program that passes it on from the user's own tunnel, since both send the same bytes from another socket.
A time or a count in the challenge would not stop that first use. The answer gives no access. It has the two addresses and the account of whoever asks, which they know, and shows that the token is still valid.
The cluster's id, which is no secret, is in the refusal of a challenge too.

**Test.** `test_an_overheard_challenge_cannot_ask_which_addresses_are_members`. It fails without the fix.

**Cost.** None. No release had the old signature.
