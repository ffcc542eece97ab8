"""The response to a large batch tells the client which nodes to avoid."""

import stratus
from cluster.cases import eventually
from http_api.client import Client, arrow, table


def test_a_large_batch_is_answered_with_the_nodes_that_are_degraded():
    large = arrow(table(100_000))
    with stratus.LocalCluster(nodes=4) as cluster:
        admin, paused = Client(cluster.nodes[0].url, cluster.token), cluster.nodes[3]
        sim = admin.simulation("large")

        def avoided(body: bytes) -> str | None:
            answer = admin.send("POST", f"{sim}/batches/{len(body)}", body)
            assert answer.status == 200
            return answer.headers["Stratus-Avoid"]

        # The client shares its machine with every node, so no node is spared for that.
        assert avoided(large) is None
        paused.pause()
        eventually(lambda: avoided(large) == paused.url)
        assert avoided(arrow(table())) is None
