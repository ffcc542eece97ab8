# 1084. Under another name for loopback, the dashboard sent the token itself

Status: superseded by 1480

Area: security and limits

**How it showed.** In an attack on [933](933-a-relay-after-the-page-was-loaded.md), the page was opened under a host name that leads to a node's loopback port, as a machine's own name often does.
It made no login, and sent the pasted token every second, so whoever took the port next would have got it.

**Cause.** Over plain HTTP, a browser has cryptography only if the URL itself names loopback. Without it, the page fell back to the token.

**Fix.** The page then refuses a token, and asks for a login or for the loopback address.

**Test.** `test_a_page_under_another_name_for_loopback_sends_no_pasted_token`, in Chromium. The test resolves the name itself.

**Cost.** Behind a plain HTTP proxy with a name of its own, users paste a login.
