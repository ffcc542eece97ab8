# 933. A relay could choose the account of the dashboard's login

Status: superseded by 1480

Area: security and limits

**How it showed.** In an attack on [927](927-a-pasted-token.md), the page was loaded, its node was drained, and a relay took the port before the token was pasted.
The relay got a valid proof for its own account from another node. The page then sent it a login that worked from that account.

**Cause.** A browser cannot see who owns a port, so the page took every relay for the user's own tunnel.

**Fix.** The node writes the account that asks for `login.js` into that file. The page makes a login only if the proof names the same account. A tunnel that served the page still works.

**Test.** `test_a_relay_that_takes_the_port_of_a_node_that_has_left_gets_no_login`, in Chromium. It rewrites a node's proof to name another account, since tests run under one.

**Cost.** One question to the kernel for each load of the page.
