# 732. xarray gave the token to whoever had a stopped node's port

Status: superseded by 1480

Area: security and limits

**How it showed.** A program listened at a stopped local node's port, and `xarray.open_zarr` sent it the administrator's token.

**Cause.** xarray, curl and browsers send their header with the first request, and cannot ask for [a proof](783-a-node-proves-itself.md).

**Fix.** They get a *login* in place of the token. It names an account, and a node accepts it only if the kernel says that this account owns
the other end of a loopback connection. So what a stranger hears is of no use to the stranger. A closed socket is listed as root's, and does not count.
The login holds the secret under a mask that is derived from the token's hash and the account. The ledger's hash alone gives no login.
The client learns its account from the signed proof, so this works through a user's own tunnel and across user namespaces.

| other way | why not |
|---|---|
| a check inside `storage_options` | the options must stay JSON |
| a short-lived credential for reading one simulation | the options are made for no one simulation, lazy datasets live for hours, and the stranger could still read it |
| TLS on loopback | it ends every `http://` URL, and each program needs `ca.pem` |

**Tests.** `test_what_xarray_sends_to_a_stranger_works_from_no_other_account`, `only_an_open_connection_has_an_account`.

**Cost.** One question to the kernel for each proof and each request with a login. `storage_options` of a local cluster cannot be passed to another account.

**What remains.** A token that the user gives to curl or a browser as it is goes to the stranger, and no node takes part in that exchange. A stranger can also
give xarray false cells, or a browser a false dashboard. A node that cannot use netlink tells no accounts, and its clients hand out the token as before.
