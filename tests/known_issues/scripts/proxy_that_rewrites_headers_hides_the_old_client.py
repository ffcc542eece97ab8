"""Behind a proxy that adds a `Content-Type`, the client of 0.2.0 counts a table again (P17).

Its request is then that of any other program which chose this id for new rows. See journal 963.
"""

import contextlib
import http.client
from urllib.parse import urlsplit

import numpy as np
from _client import adding, main

from stratus.client import batches

DETERMINISTIC = True
TABLE = {"x": np.ones(10, "f4"), "t": np.arange(10, dtype="f4")}


def post_as_0_2_0(cluster, simulation, added_headers):
    """The status of the request that the client of 0.2.0 makes for a table with no id."""
    body = batches.encode(TABLE, list(TABLE), simulation.grid)
    path = f"{simulation._path}/batches/{batches.content_id(body)}"
    headers = {"Authorization": f"Bearer {cluster.token}"} | added_headers
    with contextlib.closing(http.client.HTTPConnection(urlsplit(cluster.url).netloc)) as node:
        node.request("POST", path, b"".join(body), headers)
        return node.getresponse().status


def find(cluster, folder):
    simulation = cluster.simulation("proxied", adding(), {"t": np.zeros(4)})
    simulation.observe(TABLE)
    assert post_as_0_2_0(cluster, simulation, {}) == 409
    post_as_0_2_0(cluster, simulation, {"Content-Type": "application/octet-stream"})
    rows = sum(ack.rows for ack in simulation.batches())
    return f"a table of 10 rows counts {rows}." if rows != 10 else None


main(find)
