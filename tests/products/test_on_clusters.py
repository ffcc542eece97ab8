"""Who may derive a product, from which commits, and what it costs the nodes."""

import copy
import json
import re
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import xarray as xr

import stratus
from cluster.cases import eventually
from http_api.client import Client
from products.pairs import keeping
from stratus import field, products
from stratus.client.deriving import Derivation

SHAPE = (8, 300, 400)
DBZ = np.random.default_rng(0).normal(20, 12, SHAPE).astype("f4")

rising = stratus.Model(state={"dbz": "f4"})


@rising.aggregate
def add_one(cell, total):
    cell.dbz += 1


def counted(cluster, counter):
    """The sum of a counter over the nodes, each asked directly."""
    texts = [Client(it.url, cluster.token).send("GET", "/metrics").body for it in cluster.nodes]
    pattern = rf"^stratus_{counter}_total (\S+)".encode()
    return sum(float(re.search(pattern, text, re.MULTILINE)[1]) for text in texts)


def test_forty_readers_pay_for_a_product_once_and_no_cells_cross_the_network(cluster, name):
    sim = cluster.simulation(name, keeping({"dbz": "f4"}), {"dbz": DBZ}, readers=["*"])
    sim.run(until=1)

    def cost(work):
        before = [counted(cluster, it) for it in ("product_tiles", "product_bytes")]
        work()
        return np.subtract(
            [counted(cluster, it) for it in ("product_tiles", "product_bytes")], before
        )

    tiles, moved_bytes = cost(lambda: sim.derive(1, p=field("dbz").min("z")))
    assert tiles >= len(cluster.nodes) - 1
    assert 0 < moved_bytes < 1.1 * DBZ[0].nbytes

    body = Derivation(sim, 1, {"p": products.composite()}).recipe.body()
    tokens = [cluster.create_token(f"{name}-reader-{number}", "read") for number in range(4)]

    def read(number):
        client = Client(cluster.nodes[number % 4].url, tokens[number // 10])
        answer = client.send("POST", f"/v1/simulations/{name}/iterations/1/products", body)
        assert answer.body == DBZ.max(0).tobytes()

    with ThreadPoolExecutor(40) as pool:
        assert cost(lambda: list(pool.map(read, range(40))))[0] == tiles


def test_a_product_of_a_window_computes_only_that_window(cluster, name):
    sim = cluster.simulation(name, keeping({"dbz": "f4"}), {"dbz": DBZ})
    before, corner = counted(cluster, "product_tiles"), {"y": slice(4), "x": slice(4)}
    found = sim.derive(p=products.composite().isel(**corner)).p
    np.testing.assert_array_equal(found, DBZ[:, :4, :4].max(0))
    assert counted(cluster, "product_tiles") - before == 2


def test_a_large_array_is_fetched_in_boxes(cluster, name):
    sim = cluster.simulation(name, keeping({"dbz": "f4"}), {"dbz": DBZ})
    found = sim.derive(p=(field("dbz") - DBZ[::-1]).max("z")).p
    np.testing.assert_array_equal(found, (DBZ.astype("f8") - DBZ[::-1]).max(0))


def test_every_commit_that_a_product_reads_needs_the_right_to_read_it(cluster, name):
    shared = cluster.simulation(name, rising, {"dbz": DBZ[:, :9, :9]}, readers=["*"])
    secret = cluster.simulation(f"{name}-secret", rising, {"dbz": DBZ[:, :9, :9]})
    difference = {"p": field("dbz") - field("dbz").at(0, secret)}
    assert (shared.derive(**difference).p == 0).all()
    guest = Client(cluster.url, cluster.create_token(f"{name}-guest", "read"))
    alone, both = (
        Derivation(shared, 0, it).recipe.body() for it in ({"p": field("dbz")}, difference)
    )
    route = "/v1/simulations/{}/iterations/newest/products"
    answer = guest.send("POST", route.format(name), alone)
    assert (answer.status, answer.headers["Stratus-Iteration"]) == (200, "0")
    assert guest.send("POST", route.format(secret.name), alone).status == 403
    assert guest.send("POST", f"{route.format(name)}?with={secret.name}/0", both).status == 403


def test_superseded_forked_and_archived_commits_give_their_own_products(tmp_path):
    start, total = DBZ[:, :30, :40].round(), field("dbz").sum()
    (tmp_path / "archive").mkdir()
    with stratus.LocalCluster(nodes=3) as cluster:
        cluster.archive.set(tmp_path / "archive")
        sim = cluster.simulation("rising", rising, {"dbz": start}, retention=8)
        sim.run(until=60)
        cluster.archive.wait()
        eventually(lambda: sim.status()["oldest"] > 3)
        fork = sim.fork("fork", 60)
        for of, iteration in (sim, 3), (sim, 55), (sim, 60), (fork, 60):
            found = of.derive(iteration, total=total, gain=total - total.at(60))
            assert found.total == start.sum(dtype="f8") + iteration * start.size
            assert (found.gain, found.iteration) == ((iteration - 60) * start.size, iteration)
        with pytest.raises(stratus.NotFoundError):
            sim.derive(61, total=total)
        with pytest.raises(stratus.InvalidError, match="needs a name"):
            sim.derive(total)


def test_a_product_that_is_too_large_is_refused_with_its_size_before_any_work():
    with stratus.LocalCluster(nodes=3, memory="256MiB") as cluster:
        sim = cluster.simulation("large", keeping({"dbz": "f4"}), {"dbz": DBZ})
        wide = field("dbz") * xr.DataArray(np.arange(200), dims="member")
        with pytest.raises(stratus.Error, match=f"has {DBZ.size * 200 * 8} bytes"):
            sim.derive(p=wide)
        with pytest.raises(stratus.Error, match=r"needs \d{3,}\.\d MB on a node"):
            sim.derive(p=wide.window(x=1).max().sum())
        assert counted(cluster, "product_tiles") == 0
        assert sim.derive(p=(wide == 0).sum()).p == DBZ.size


def changed(recipe, path, value):
    *parents, last = path
    inner = recipe = copy.deepcopy(recipe)
    for key in parents:
        inner = inner[key]
    inner[last] = value
    return json.dumps(recipe)


def test_a_recipe_that_does_not_fit_its_commit_is_refused(cluster, name):
    sim = cluster.simulation(name, keeping({"dbz": "f4"}), {"dbz": DBZ[:, :9, :9]})
    product = products.composite().window(x=1).mean()
    recipe = json.loads(Derivation(sim, 0, {"p": product}).recipe.body())
    first, second = ("passes", 0), ("passes", 1)
    mistakes = {
        "for a grid of": (("shape", 0), 9),
        "end with its arrays": (("arrays",), [{"shape": [1, 1, 9, 1], "dtype": "f4"}]),
        "each must be a pass": (("outputs", 0, "pass"), 3),
        "no field 'w'": ((*first, "inputs", 0, "source", "field", "name"), "w"),
        "not named": ((*first, "inputs", 0, "source", "field", "commit"), 1),
        "another type of 'dbz'": ((*first, "model", "state", 0, "may_be_missing"), True),
        "beyond an array": ((*first, "inputs", 0, "picks", 0, "range", "count"), 9),
        "only its own cell": ((*first, "model", "reach", "neighbours", 2), 1),
        "lie on the grid": ((*first, "anchors", 0, "start"), 1),
        "walks along no axis": ((*first, "walk", "steps"), 0),
        "members": ((*first, "shape", 3), 0),
        "a later one": ((*second, "inputs", 0, "source", "pass", "pass"), 1),
        "reads beyond": ((*second, "inputs", 0, "source", "pass", "offset"), 4),
        "model is not valid": ((*second, "model", "module"), "AAAA"),
    }
    client, route = (
        Client(cluster.url, cluster.token),
        f"/v1/simulations/{name}/iterations/0/products",
    )
    for message, (path, value) in mistakes.items():
        answer = client.send("POST", route, changed(recipe, path, value))
        assert answer.status == 400, message
        assert message in answer.json["error"]["message"]
    assert client.send("POST", route, json.dumps(recipe)).status == 200
