"""Makes extreme but well-formed simulations, runs them, reads them back and restarts the nodes.

Mutation seldom yields a valid definition that is near a limit, so these are generated directly.
Each must either be refused as too large, or run and give the same data after a restart.
"""

import math
import random
import re
import time
from collections import Counter

import pytest

import stratus
from fuzz import SECONDS, extremes, live_cluster
from http_api.client import Client, arrow

pytestmark = [pytest.mark.fuzz, pytest.mark.timeout(SECONDS + 900)]

UNTIL = 3
TAG = "t" * 128
DEFINITIONS_PER_MODEL = 4


def run(client, rng, form, name):
    """Returns the simulation's path, or `None` if it was too large."""
    asked = extremes.definition(rng, form)
    made = client.send("PUT", f"/v1/simulations/{name}", asked)
    if made.status in (413, 507):
        return None
    assert made.status == 200, made.body
    assert made.json["metadata"] == asked["metadata"]
    path, shape = f"/v1/simulations/~{made.json['id']}", asked["shape"]
    cell_bytes = sum(int(field["dtype"][1]) for field in asked["model"]["state"])
    for piece in client.ok("GET", f"{path}/pieces")["pieces"]:
        cells = math.prod(high - low for low, high in zip(piece["low"], piece["high"], strict=True))
        client.ok("PUT", f"{path}/pieces/{piece['index']}", bytes(cells * cell_bytes))
    batch = form.draw_batch(rng, shape)
    keep(client, "POST", f"{path}/batches/{'b' * 256}", arrow(batch))
    client.run(path, UNTIL)

    model = form.model()
    initial, grid = dict.fromkeys(model.state, 0), stratus.Grid(shape, periodic=asked["periodic"])
    wanted = stratus.reference(model, initial, [(1, batch)], UNTIL, grid=grid, progress=False)
    commits = client.ok("GET", f"{path}/history")["commits"][1:]
    assert [commit["digest"] for commit in commits] == wanted.attrs["digests"]
    assert commits[-1]["statistics"] == {k: v[-1] for k, v in wanted.attrs["statistics"].items()}
    keep(client, "PUT", f"{path}/tags/{TAG}", {"iteration": 2})
    return path


def keep(client, *request):
    """Adds a batch or a tag. Three of the largest simulations with theirs pass the users' shared
    limit, and then removing the other tags, as the refusal advises, must be enough.
    """
    if (answer := client.send(*request)).status == 200:
        return
    assert answer.status == 507, answer.body
    assert b"over their shared limit" in answer.body, answer.body
    made = client.ok("GET", "/v1/simulations")["simulations"]
    paths = [f"/v1/simulations/~{simulation['id']}" for simulation in made]
    assert sum(is_largest(client.ok("GET", it)) for it in paths) >= 3, answer.body
    for other in paths:
        client.ok("DELETE", f"{other}/tags/{TAG}")
    client.ok(*request)


def is_largest(simulation):
    fields = len(simulation["model"]["state"])
    return (
        simulation["shape"] == max(extremes.SHAPES, key=math.prod) and fields == extremes.MAX_FIELDS
    )


def read_back(client, path):
    store = f"iterations/{UNTIL}/state.zarr"
    routes = ["history", f"{store}/zarr.json", "iterations/1/cells", f"iterations/{UNTIL}/cells"]
    for listing in "/metrics", "/v1/status", "/v1/simulations":
        assert client.send("GET", listing).status == 200
    answers = [client.send("GET", where) for where in [path, *(f"{path}/{r}" for r in routes)]]
    assert all(answer.status == 200 for answer in answers), [it.body[:200] for it in answers]
    description, *others = (answer.body for answer in answers)
    # A restart of the whole cluster must change the instance, and nothing else.
    (instance,) = re.findall(rb'"instance":"[0-9a-f]+-\d+"', description)
    return instance, [description.replace(instance, b""), *others]


def test_no_definition_that_is_accepted_stops_a_node():
    counts = Counter()
    with live_cluster() as (cluster, seed):
        rng, token = random.Random(seed), cluster.create_token("mallory")
        # The longest axis with the most fields would pass the default quota.
        cluster.set_limits("mallory", disk_bytes=1 << 40)
        clients = [Client(node.url, token) for node in cluster.nodes]
        end = time.monotonic() + SECONDS
        while time.monotonic() < end:
            print(form := extremes.Form.draw(rng))
            names = [str(n).ljust(128, "n") for n in range(DEFINITIONS_PER_MODEL)]
            paths = [path for name in names if (path := run(rng.choice(clients), rng, form, name))]
            before = [read_back(rng.choice(clients), path) for path in paths]
            for node in cluster.nodes:
                node.kill()
            for node in cluster.nodes:
                node.spawn(found=False)
            cluster.wait()
            for path, (old_instance, old_bodies) in zip(paths, before, strict=True):
                instance, bodies = read_back(rng.choice(clients), path)
                assert bodies == old_bodies
                assert instance != old_instance
            for path in paths:
                # Just after a restart this may get 503, which this client retries, as it should.
                cluster.open(path.rsplit("/", 1)[1]).run(UNTIL + 1, progress=False)
                rng.choice(clients).ok("DELETE", path)
            counts.update(ran=len(paths), refused=len(names) - len(paths), restarts=1)
        print("extremes", dict(counts))
        assert counts["ran"] > counts["refused"], "few definitions got to run"
