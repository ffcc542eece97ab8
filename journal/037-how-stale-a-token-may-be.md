# 37. How stale may a node's list of tokens be?

Status: current

**Problem.** Tokens are in the ledger, and every node has a replica, which can be behind. Trusting
the replica lets a node that is cut off honour a revoked token for ever, and refuse a new one. Asking
the coordinator for every request would put each of a reader's 864 chunks through the log, and would
blank the dashboard just when there is no leader, which is when someone is looking at it.

**Choice.** Each route states the freshness that it needs, beside its role, in one table
(`crates/http/src/routes/mod.rs`):

| freshness | routes | cost |
|---|---|---|
| as of the request | all that change something, or describe a simulation | one entry of the log, shared by the requests that wait together |
| within 5 s | cells, chunks, block maps | one entry every 5 s at a node that has readers |
| any | status, nodes, metrics | none |

The built-in administrator's token is not in the ledger, and costs nothing.

An *unknown* token may only be new, so the node must catch up before it refuses one. That would let
a stranger write to the log at will. Such a request first waits 250 ms, and any catch-up that began
after it arrived will do for it; so a flood costs about four entries a second at each node.

**Simulations are private by default.** The first sketch let any `read` token read everything, which
is simpler, but then a token for a public plot exposes forty people's experiments. A simulation now
lists its `readers`. A token's user is its name up to a colon, so `ada:laptop` can be revoked without
orphaning what Ada owns, and the ledger needed no notion of users.

The test of refusals reads the route table from the source, and fails if there is a route that it
does not try.
