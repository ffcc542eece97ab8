# 5400. A node that was cut off showed the nodes to a revoked token (K39)

Status: current

Area: security and limits

**Who found it.** An outside test of the operator's tools.

**How it showed.** After [4602](4602-a-cut-off-node-showed-simulations-to-a-revoked-token.md), such a node still gave that token the nodes, their health, its metrics and how long the forecast had stalled.

**Cause.** Four routes trusted a ledger of any age, for fear of blinding Prometheus in an outage. But `StratusNoLeader` already counts a node that does not answer as one with no leader.

**Fix.** Those routes sync the ledger for a named token, as all others do. With no leader they answer 503 within seconds, with the reason that `/v1/health` gives anyone. The cluster folder's token cannot be revoked, and sees everything.
`connect` waits for a leader as long as any call. The dashboard replaces its verdict while it gets no status.

Trusting the ledger for as long as the node hears a leader would need no log entry, but would answer a revoked token for the first 3 s of a cut.

**Test.** `tests/cluster/test_revocation.py`, and `test_no_run_is_called_good_while_a_named_token_gets_no_status`. Three tests read a leaderless node with a named token. They now require 503 for it, and the same figures for the folder's token. The one about a stalled forecast also has a stall with a leader, for the named tokens.

**Cost.** In an outage Prometheus has no figures of the nodes. Each such request of a named token needs a log entry, which requests share: up to 27 a second for 400 nodes that are scraped every 15 s. While a forecast runs they wait up to 150 ms for an entry that is made anyway.
