# 926. Behind a proxy that closes each connection, the login was the token

Status: superseded by 1480

Area: security and limits

**How it showed.** `storage_options` and `stratus token login` gave the token itself behind such a proxy. They did the same for a client that nodes saw under
two accounts, such as one that was given a proxy's URL and then found the nodes.

**Cause.** The client did not trust the account in a proof whose connection was closed, since it could not see who had owned it. And a login could name only one account.

**Fix.** The client asks such a proxy for a second proof, on a connection whose owner it checks first. A login has one masked secret for each account, and a node takes
the one for the connection's account. A pickled client forgets its proxies with its accounts.

**Tests.** `test_the_login_behind_a_proxy_that_closes_each_connection_is_not_the_token`, `test_the_login_of_a_client_that_nodes_see_under_two_accounts_is_not_the_token`,
`test_a_stranger_who_answers_before_a_closing_proxy_returns_has_no_say_in_the_login`.

**Cost.** One more request at the first use of such a proxy.

**What remains.** A node sees only the proxy's account, so whoever may use the proxy can use a login that was made for it.
