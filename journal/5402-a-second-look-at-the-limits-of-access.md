# 5402. A second look at the limits of access

Status: current

A second review compared the arguments of [4610](4610-what-access-does-not-promise.md) with the promises' words, the code and real nodes.

| limit | what was checked | verdict |
|---|---|---|
| K34: the decoder, with and without seccomp | A running decoder has a filter, no new privileges, no environment and four descriptors. The filter is skipped only if the kernel answers `ENOSYS` or `EINVAL`, and a test would notice a filter that is itself invalid. No kernel without seccomp was tried | The argument holds, but for one step. It says that the process's limits keep P77, and they let decoders take a node past `--memory`. Fixed: [5712](bugs/5712-forecasts-decoders-pass-memory.md), [5713](bugs/5713-lone-decoder-passes-memory.md) |
| K35: `ca.key` and the folder's token cannot be replaced | `stratus token revoke admin` fails, so nobody is told of a revocation that did not happen | It holds. Nothing promises rotation |
| K36: name constraints | A new `ca.pem` permits `localhost` and `stratus.internal` | It holds for old certificates. But P178 and SECURITY.md omitted `stratus.internal`, the name that nodes show each other. No public site can have it. SECURITY.md now lists it |
| K37: one lab certificate for two clusters | By reading: links between nodes use only the cluster's authority, and the client sends a token only to a certificate that it trusts | It holds |
| K38: `STRATUS_PLAIN_HTTP=1` | By reading: node and client each need the variable and a loopback address | With it, P74, P98 and P177 do not hold, by the choice of whoever sets it. Without it they do. It stays, since tools that record traffic need it |
| K39: a node that is cut off | Its argument was that refusing would stop an alert | Wrong: the alert fires anyway. Fixed: [5400](bugs/5400-a-cut-off-node-showed-the-nodes-to-a-revoked-token.md) |

One thing is left of K40. While the cluster is away, the cycling service shows its counters to a token that it had admitted, even if that was revoked just before. P73 is about nodes, and the manual states it.
