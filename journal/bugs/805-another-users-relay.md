# 805. A relay at a drained node's URL got the token

Status: superseded by 1480

Area: the client

## How it showed

A program listened at the port of a node that had left, and passed the proof on to a running node. A client that was
given this URL took it for a tunnel, and sent the token.

## The cause

The cluster forgets a drained node's address, and a relay does exactly what a tunnel does.

## The fix

They differ in their owner. Before it sends the token through plain HTTP on loopback to anything but a node, the client
looks up the owners of the listening and the accepted socket in `/proc/net`. It refuses another user's, unless the id is
below 1000. A program of the same user can read the token's file anyway.

xarray, curl and browsers still ask for no proof, which is a known issue. They send the header with their first request,
so no change in a node can help. TLS on loopback would, but it ends every `http://` URL that users have, and needs
`ca.pem` in each program. A check inside `storage_options` would have to be a Python object, and those options must stay
JSON. We tried neither. [732](732-a-login-for-one-account.md) takes another way.

## The test

`test_another_users_relay_at_a_drained_nodes_url_gets_no_token`, which changes who counts as another user, and starts no
second account.

## What it cost

A colleague's tunnel cannot be shared over plain HTTP. Each connection through a tunnel reads two tables. A client with
no `/proc` makes no check.
