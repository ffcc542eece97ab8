# 5707. With no leader, `stratus cycle --metrics` answers 401 to Prometheus for the whole outage

Status: replaced. While the cluster cannot confirm a token, the service now answers 503

Area: security and limits

**Who found it.** An outside test of the operator's tools.
Harm: other (the service's metrics and alerts go dark in an outage). A regression of b02161dd.
Promise: P190; cycling-service.md, "While the cluster is away, its last answer holds".
How it showed: 3 nodes, `--reader prometheus --metrics`. Scrapes give 200. Kill two nodes: every scrape gives 401, also once the third is down. Control: kill all three at once, and scrapes stay 200.
Cause: a node with no leader now answers `/metrics` with 200 and no simulations (crates/http/src/routes/metrics.rs:53). `Viewers._sees_simulation`
(python/stratus/service/metrics_server.py:42) takes that for a refusal, and `admits` discards the token. A page with `stratus_leader_reachable 0` is no answer.

**Fix.** Such a node now [refuses a named token](5400-a-cut-off-node-showed-the-nodes-to-a-revoked-token.md) with 503, so the service's last answer holds.

**Test.** `test_the_services_last_answer_holds_while_there_is_no_leader`.
