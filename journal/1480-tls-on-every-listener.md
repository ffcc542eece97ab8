# 1480. TLS on every listener

Status: current

**Problem.** On loopback, nodes served plain HTTP, and anybody can listen on a stopped node's port. Proofs ([783](bugs/783-a-node-proves-itself.md)),
logins and a vote among refusals protected only our own client. Four faults remained: curl gave a stranger the token, a stranger gave xarray
false cells, forged refusals ended a slow call, and a wrong token looked like an outage.

**Rule.** Every listener uses TLS, and the client takes `http://` to mean `https://`, so old folders and ledgers need no migration. A 401 now
comes from a real node, and is final. An untrusted certificate is passed over like a dead port. It is an `AccessError` only if no node has ever answered.

| need | chosen | not chosen |
|---|---|---|
| `connect(url, token)` with no `ca` | a loopback node leaves `ca.pem` in its account's state folder, under its address | the launcher's port claims miss nodes that are started by hand; trust on first use trusts the stranger |
| a browser with no warning | the user's process relays the dashboard, with a secret in the path | installing the authority changes the user's browser; a plain port on the node is the old fault |
| a copy of a local folder has the same key | the client sends `Stratus-Folder`, and another folder's node answers 421 | a name in the certificate would not work with a lab's certificate, or with the opt-out |
| an old client or bookmark | a first byte that is no handshake gets a plain 400 with advice | closing the connection looks like an outage |

`STRATUS_PLAIN_HTTP=1` keeps plain HTTP on loopback, for checks that relay or read raw requests. Those checks also use `--found` and unnamed
deletions, so such a node accepts both.

**Cost.** Three local nodes and the client on four cores of a busy machine. Milliseconds, the median of each of three alternating runs.
The first column is bce1a305, so the difference includes other changes since then.

| | plain | TLS |
|---|---|---|
| read one cell | 4.2, 4.3, 4.1 | 4.5, 4.3, 4.3 |
| read 64 MB | 178, 183, 133 | 242, 264, 221 |
| read 64 MB with `open_zarr` | 370, 310, 309 | 491, 439, 418 |
| a batch of 10 rows | 17, 18, 13 | 17, 14, 14 |
| a batch of 2 million rows | 794, 810, 718 | 805, 724, 740 |

Large reads on loopback take 30 to 65% longer. Clusters beyond loopback already paid that. The likely cause, not profiled, is that Python decrypts one 16 KiB record for each call.
`connect` rose from 7 to 53 ms with the system's certificates loaded, so a local cluster's client loads only `ca.pem`.
`storage_options` can be pickled, but is no longer JSON.

**Limits.** A lab's certificate proves a host, so two clusters with that host's key can get each other's tokens. A page that is loaded from the relay's
port after it has ended is a stranger's, though it learns no token.

Among the older reproductions, only the one that copies a backup over used folders calls a deleted interface: `restore` with no `--from`.
The ones that hang up on a raw deletion, or found a cluster by hand, need the opt-out.
