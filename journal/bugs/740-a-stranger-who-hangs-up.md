# 740. A stranger who hung up made `storage_options` hand out the token

Status: superseded by 1480

Area: security and limits

**How it showed.** Another account listened at the port of a node that had left, and whose URL the user had named. It relayed a proof from a running node,
and closed its socket in the same packet. From then on `storage_options` had the token itself in place of a [login](732-a-login-for-one-account.md),
and xarray would have sent it to the next stranger.

**Cause.** A closed socket has no owner, so the relay passed for the user's tunnel. It got no token, but the client kept what the proof had said: the stranger's
account, or that the URL is a proxy. With two accounts or with none, the login is the token. A new client would have made a login for the stranger's account.

**Fix.** The client keeps these facts only once the request after the proof has been answered. The socket was then open when its owner was checked.

**Tests.** `test_a_stranger_who_relays_a_proof_and_hangs_up_has_no_say_in_the_login`, `test_a_proxy_that_closes_each_connection_is_used`.

**Cost.** Behind a proxy that closes the connection after a proof but not after other responses, `storage_options` raises an error.

**What held.** On real nodes, a login worked at every node, after all had restarted, from an IPv6 socket with a mapped address, and in another process
that was given a pickled dataset and cluster. It ended with its token, also once the name had a new token.
