# 783. The token went to whoever had a stopped node's port

Status: superseded by 1480

Area: the client

## How it showed

A program listened on the port of a stopped local node, and `stratus list` sent it the administrator's token.

## The cause

On loopback the client used plain HTTP, and sent the token with its first request.

## The fix

On each new connection the client first asks for `/v1/proof`. The node signs a nonce with the token's hash, which only
the cluster has. A listener could pass that question on to a running node, so the node also signs the address that the
client dialled and its own, and signs nothing for another member's address. The two addresses must be equal unless the
user named the URL, since that may be a tunnel. The proof is asked for over HTTPS too, because a lab's certificate does
not say which cluster a node is in.

We did not choose TLS on loopback. A user with a URL and a token has no `ca.pem`, and xarray and curl would have needed
one too.

## The test

`tests/cluster/test_strangers.py`: a listener that answers by itself, one that relays, and one that relays and changes
the address.

## What it cost

One more round trip for each new connection, and a new route. This client cannot use nodes of 0.2.0. Programs that set
the header themselves, such as curl, a browser and xarray with `storage_options`, ask for no proof. A URL that the user
names is trusted as a tunnel if it relays to a node and is not a member's address, as that of a drained node is not.
