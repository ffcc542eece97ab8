# 4602. A node that was cut off showed simulations to a revoked token (K39)

Status: superseded by [5400](5400-a-cut-off-node-showed-the-nodes-to-a-revoked-token.md)

Area: security and limits

**Who found it.** An outside test of the operator's tools.

**How it showed.** A node missed a revocation and then had no leader. Its status and metrics went on showing that token names, digests and progress.

**Cause.** Those routes must work in an outage, so they trusted a ledger of any age, for the simulations as for the nodes.

**Fix.** For a named token the status first syncs the ledger. If that takes over 3 s it leaves the simulations out, and says so.
The metrics leave them out while the node has no leader, which it knows within about 3 s. A sync for each scrape would add 27 log entries a second on 400 nodes.
The cluster folder's token cannot be revoked, and sees everything as before. [4610](../4610-what-access-does-not-promise.md) has what a revoked token can still see.

**Test.** `test_a_node_that_is_cut_off_shows_a_revoked_token_no_simulation`. `test_a_node_with_no_leader_shows_the_status_but_stops_vouching_for_a_reader` required the bug.
It now requires the simulation for the folder's token, and none for the named one.

**Cost.** A status for a named token costs a log entry, as a list of simulations does. In an outage such a token sees only the nodes, so the alert is `StratusNoLeader` and not `StratusCycleLate`.
The cycling service admits a token by a node's metrics, so it can then refuse Prometheus too.
