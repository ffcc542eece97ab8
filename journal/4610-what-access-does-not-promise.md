# 4610. What access does not promise

Status: current

[3670](3670-limits-of-access-that-stay.md) left several limits among the known issues. Two are now fixed: a [token in a file](bugs/4601-pickling-left-a-token-in-a-file.md) (K41),
and [simulations shown to a revoked token](bugs/4602-a-cut-off-node-showed-simulations-to-a-revoked-token.md) (K39).
The others were compared with the promises, by reading. SECURITY.md states each.

| limit | why it stays |
|---|---|
| K34: without seccomp the decoder has only limits on resources, as the model compiler has everywhere | P76 and P77 are kept by the separate process and its limits, which need no seccomp. The filter guards against a memory bug in a parser, and none is known. Refusing to decode would stop all batches on such a kernel |
| K35: `ca.key` is on every node, and cannot be replaced | P74 is about other clusters' certificates. Nodes are trusted with everything, and rotation would be a feature. P73 is about `stratus token revoke`, which covers named tokens, and not the folder's |
| K36: an old `ca.pem` has no name constraints, and a new one vouches for all IP addresses | P178 promises constraints for a new one, and names IP addresses. Nothing in Stratus puts `ca.pem` in a browser's or a system's store |
| K37: two clusters with one lab certificate can get each other's tokens | P177 holds: the other node has shown a certificate that the client was told to trust. An operator has to give both clusters one private key, and whoever has that key can pose as the host to any client |
| K38: `STRATUS_PLAIN_HTTP=1` | It is documented as giving up TLS, for tests. The client's own environment must have it, and it works only on loopback, so no other party can turn it on |
| The rest of K39: a node that is cut off shows the nodes and their health to a token that it knew | It was kept so as not to blind Prometheus in an outage, and has since been [fixed](bugs/5400-a-cut-off-node-showed-the-nodes-to-a-revoked-token.md) |
| The rest of K41: the dashboard's link has a secret, and the archive is not encrypted | P184 promises that link, which is no token and ends with its process. The archive has only hashes of tokens, and no encryption of stored data is promised |
| K42: requests with no token have no rate limit | P61 is about users' quotas. A flood has to be stopped by a firewall |
| K42: a fork of a simulation that crashed nodes has a clean record | P78 holds for the fork, which fails after three crashes of its own. A fork with a corrected model is how a user goes on |
