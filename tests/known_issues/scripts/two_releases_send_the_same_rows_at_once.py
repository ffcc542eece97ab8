"""The clients of this release and of 0.2.0 send one table at the same moment, and it counts twice.

Each is checked against the stored batches, and neither check sees a batch that is on its way.
"""

import contextlib
import http.client
from unittest import mock
from urllib.parse import urlsplit

from _client import adding, main

from stratus.client.batches import content_id
from stratus.client.sending import Sender

DETERMINISTIC = True


def find(cluster, folder):
    simulation = cluster.simulation("mixed", adding(), {"t": 0}, shape=(8,))
    upload = Sender._upload

    def overtaken(sender, batch):
        """The request of 0.2.0 arrives just before this one."""
        path = f"{simulation._path}/batches/{content_id(batch.body)}"
        node = http.client.HTTPConnection(urlsplit(cluster.nodes[0].url).netloc)
        with contextlib.closing(node):
            login = {"Authorization": f"Bearer {cluster.token}"}
            node.request("POST", path, b"".join(batch.body), login)
            assert node.getresponse().status in (200, 409)
        return upload(sender, batch)

    with mock.patch.object(Sender, "_upload", overtaken):
        simulation.observe({"x": [1.0], "t": [1.0]})
    rows = sum(ack.rows for ack in simulation.batches())
    return f"one row counts {rows} times" if rows != 1 else None


if __name__ == "__main__":
    main(find)
