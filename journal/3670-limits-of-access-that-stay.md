# 3670. Limits of access that stay

Status: superseded by [4610](4610-what-access-does-not-promise.md)

SECURITY.md lists several limits. The table decoder is now [confined](bugs/3657-the-table-decoder-could-read-the-clusters-secrets.md).
The others were judged by reading, and no fix was built for them.

| limit | why it stays |
|---|---|
| `ca.key` cannot be rotated, and an old `ca.pem` has no name constraints | Both need the rotation of keys, which is a feature. Nothing in Stratus puts `ca.pem` in a browser |
| Clusters that share a lab certificate can see each other's tokens; `STRATUS_PLAIN_HTTP=1` | Each needs a setting that is off by default, and whose effect SECURITY.md states |
| A node that is cut off shows the status to a revoked token | Such a node cannot tell a revoked token from a valid one. Refusing both would take the metrics and the dashboard away in each outage. It shows no cells. It has a test among the known issues |
| The service's metrics need no token | They are off by default, and have names and progress, and no cells |
| Pickling leaves a token in a private file | A worker, or a later process that opens a saved Dataset, finds the token there. Deleting it at exit would break the second use. It has a test among the known issues |
| A few users can take the pool that ordinary users share | Each stays within a quota, and the forecast's reserve is untouched. Smaller default quotas would refuse work that runs today. An administrator can lower them. It has a test among the known issues |
