# 1083. The proof was a route that needed no token, and outlasted a revocation

Status: current

Area: security and limits

**How it showed.** Two sentences of SECURITY.md had exceptions for `/v1/proof` ([937](937-two-sentences-of-security-md.md)). It answered anybody who had overheard 64 bits of a token's hash,
and told them the inode of the node's folder. A node that was cut off served it to a revoked token.

**Fix.** The route is gone. A challenge is a request for `/v1/whoami` that the token signs, so only a token's holder can make one. The answer has a signature of the folder in place of its inode.
Both sentences of 0.2.0 are back.

A node that is cut off still proves itself to a revoked token, as 937 shows that it must. That is now part of a route that 0.2.0 served to such a token, and it shows
no more than the caller's own connection and the cluster's id. Whoever overhears a challenge can repeat that one, as with any credential over plain HTTP, and learns the same.

**Tests.** `test_a_proof_needs_a_valid_token_and_not_only_its_key`, `test_a_proof_does_not_show_the_nodes_folder`. The list of routes in `test_access.py` has no exception but the health check again.

**Cost.** Two more signatures for each new connection. No release had the old route.
