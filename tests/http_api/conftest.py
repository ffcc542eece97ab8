import pytest

import stratus
from http_api.client import Client


@pytest.fixture(scope="module")
def cluster():
    # The limit on uploads follows the memory, which must not depend on the machine.
    with stratus.LocalCluster(nodes=3, memory="8GiB") as cluster:
        yield cluster
        assert all(node.running for node in cluster.nodes)


@pytest.fixture(scope="module")
def admin(cluster):
    return Client(cluster.nodes[0].url, cluster.token)
