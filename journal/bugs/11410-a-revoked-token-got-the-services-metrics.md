# 11410. A revoked token got the service's metrics

Status: current

Area: security and limits

**How it showed.** An outside test that set up a new lab from the manual found it. It did so for as long as the cluster was away, and for good once the node of the service's URL was drained. The shipped unit also let Prometheus's token read the forecast's cells.

**Cause.** The check connected to the first URLs alone, and kept its last answer with no limit. The unit gave `--reader prometheus`, which replaced the default `prometheus:metrics`.

**Fix.** The check uses the nodes that the service is using, and remembers nothing. While the cluster cannot confirm a token the answer is 503, which costs the service's metrics during an outage. The unit has no `--reader`.

**Test.** `test_the_service_and_its_check_of_tokens_outlast_the_given_node`.
