# 6501. With no leader, Prometheus took running nodes for dead

Status: current

Area: tools for operators

**Who found it.** A rerun of the outside tests of an earlier release.

**How it showed.** With two nodes of three killed, the third answered a read token's scrape with 503. So no series said that it lacked a leader, and `StratusNodeOutOfService` ended in the worst outage.

**Cause.** The fix of [5400](5400-a-cut-off-node-showed-the-nodes-to-a-revoked-token.md) refused all that a revoked token must not see, and with it the one fact that anyone may.

**Fix.** Such a scrape gets `stratus_leader_reachable 0` alone. The alert keeps its last count while no node gives one. The cycling service takes that page for no answer.

One outside test also reads the nodes of `/v1/status` with that token. It cannot pass beside that of 5400: a node that is cut off cannot tell the two cases apart.

**Test.** `test_metrics_show_the_forecast_and_the_loss_of_the_leader`, `test_lost_nodes`.
