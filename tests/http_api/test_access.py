"""Who is refused, on every route."""

import re
import time
from dataclasses import replace
from pathlib import Path

import pytest

import stratus
from http_api.client import Client, arrow, definition, table

SIM = "/v1/simulations/{sim}"
PROBE = {"positions": [[0, 0]], "fields": ["t"]}
#: Each route, with the least role that it needs and a body that would be accepted.
ROUTES = {
    ("GET", "/metrics"): ("read", None),
    ("GET", "/v1/nodes"): ("read", None),
    ("GET", "/v1/status"): ("read", None),
    ("GET", "/v1/whoami"): ("read", None),
    ("GET", "/v1/simulations"): ("read", None),
    ("GET", "/v1/users/{user}/limits"): ("read", None),
    ("GET", SIM): ("read", None),
    ("GET", SIM + "/acknowledgments/{id}"): ("read", None),
    ("GET", SIM + "/blocks"): ("read", None),
    ("GET", SIM + "/batches/{id}/diagnostics"): ("read", None),
    ("POST", SIM + "/diagnostics"): ("read", lambda: arrow(table())),
    ("GET", SIM + "/history"): ("read", None),
    ("GET", SIM + "/pieces"): ("read", None),
    ("GET", SIM + "/probes"): ("read", None),
    ("GET", SIM + "/profile"): ("read", None),
    ("GET", SIM + "/probes/{name}/readings"): ("read", None),
    ("GET", SIM + "/wait"): ("read", None),
    ("POST", SIM + "/iterations/{k}/pin"): ("read", None),
    ("POST", SIM + "/iterations/{k}/products"): ("read", dict),
    ("POST", SIM + "/iterations/{k}/recall"): ("read", None),
    ("POST", SIM + "/release"): ("read", lambda: {"readers": [1]}),
    ("GET", SIM + "/iterations/{k}/cells"): ("read", None),
    ("GET", SIM + "/iterations/{k}/holders"): ("read", None),
    ("GET", SIM + "/iterations/{k}/state.zarr/{*key}"): ("read", None),
    ("PUT", SIM): ("write", definition),
    ("DELETE", SIM): ("write", None),
    ("POST", SIM + "/batches/{id}"): ("write", lambda: arrow(table())),
    ("PUT", SIM + "/batches/{id}"): ("write", lambda: arrow(table())),
    ("POST", SIM + "/cancel"): ("write", None),
    ("POST", SIM + "/fork"): ("write", lambda: {"name": "stolen"}),
    ("PUT", SIM + "/pieces/{index}"): ("write", lambda: b""),
    ("PUT", SIM + "/probes/{name}"): ("write", lambda: PROBE),
    ("GET", SIM + "/assignments/{id}/pieces"): ("write", None),
    ("PUT", SIM + "/assignments/{id}/pieces/{index}"): ("write", lambda: b""),
    ("POST", SIM + "/assignments/{id}"): ("write", lambda: {"digests": ["0"]}),
    ("DELETE", SIM + "/assignments/{id}"): ("write", None),
    ("PUT", SIM + "/readers"): ("write", lambda: {"readers": ["*"]}),
    ("PUT", SIM + "/retention"): ("write", lambda: {"retention": 100}),
    ("POST", SIM + "/run"): ("write", lambda: {"until": 9}),
    ("POST", SIM + "/set-aside"): ("write", lambda: {"batches": ["known"]}),
    ("PUT", SIM + "/tags/{tag}"): ("write", lambda: {"iteration": 1}),
    ("DELETE", SIM + "/tags/{tag}"): ("write", None),
    ("GET", "/v1/archive"): ("admin", None),
    ("PUT", "/v1/archive"): ("admin", lambda: {"location": "/tmp"}),
    ("DELETE", "/v1/archive"): ("admin", None),
    ("POST", "/v1/archive/restore"): ("admin", lambda: {"location": "/tmp"}),
    ("PUT", "/v1/archive/restore"): ("admin", None),
    ("POST", "/v1/archive/restore/{name}"): ("admin", dict),
    ("DELETE", "/v1/archive/restore/{name}"): ("admin", None),
    ("GET", "/v1/archive/deleted"): ("admin", None),
    ("POST", "/v1/archive/prune"): ("admin", lambda: {"before_s": 0}),
    ("POST", "/v1/archive/verify"): ("admin", dict),
    ("POST", "/v1/nodes/{id}/drain"): ("admin", None),
    ("DELETE", "/v1/nodes/{id}"): ("admin", None),
    ("DELETE", "/v1/nodes/{id}/fault"): ("admin", None),
    ("GET", "/v1/rescue"): ("admin", None),
    ("GET", "/v1/rescue/archive"): ("admin", None),
    ("GET", "/v1/rescue/records"): ("admin", None),
    ("POST", "/v1/rescue/found"): ("admin", lambda: {"code": "0", "survivors": []}),
    ("POST", "/v1/rescue/join"): ("admin", lambda: {"code": "0", "cluster": 2, "seed": "[::1]:1"}),
    ("GET", "/v1/lost-voters"): ("admin", None),
    ("POST", "/v1/lost-voters"): ("admin", lambda: {"code": "0", "voters": ["0:1.1"]}),
    ("DELETE", SIM + "/failure"): ("admin", None),
    ("PUT", "/v1/users/{user}/limits"): ("admin", lambda: {"priority": 9}),
    ("GET", "/v1/tokens"): ("admin", None),
    ("POST", "/v1/tokens"): ("admin", lambda: {"name": "mine", "role": "admin"}),
    ("DELETE", "/v1/tokens/{name}"): ("admin", None),
}
UNAUTHENTICATED, FORBIDDEN = (401, "unauthenticated"), (403, "forbidden")


def send(client, route, sim):
    method, path = route
    values = {"sim": sim, "k": 1, "key": "t/c/0/0", "id": 0, "index": 0, "tag": "a", "name": "ada"}
    path = path.replace("/acknowledgments/{id}", "/acknowledgments/known")
    path = path.replace("*", "").replace("/wait", "/wait?until=1").format(user="ada", **values)
    body = ROUTES[route][1]
    return client.send(method, path, body and body())


def allowed(route):
    """The status for a reader. Only a reader is told that there is no such batch or archive."""
    if route in [("POST", SIM + "/diagnostics"), ("POST", SIM + "/iterations/{k}/products")]:
        # The model declares no diagnostics, and the recipe is empty.
        return 400
    return 404 if route[1].endswith(("/diagnostics", "/recall")) else 200


def needing(*roles, under=""):
    return [key for key, (role, _) in ROUTES.items() if role in roles and key[1].startswith(under)]


@pytest.fixture(scope="module")
def cluster():
    with stratus.LocalCluster(nodes=3) as cluster:
        yield cluster
        assert all(node.running for node in cluster.nodes)


@pytest.fixture(scope="module")
def ada(admin):
    return admin.grant("ada", "write")


@pytest.fixture(scope="module")
def private(admin, ada):
    """Ada's simulation, which no test may change."""
    path = ada.simulation("private", until=1)
    ada.ok("POST", f"{path}/batches/known", arrow(table()))
    ada.ok("PUT", f"{path}/probes/ada", PROBE)
    before = ada.ok("GET", path), ada.ok("GET", f"{path}/history")
    yield path.rsplit("/", 1)[1]
    assert (ada.ok("GET", path), ada.ok("GET", f"{path}/history")) == before
    assert admin.send("GET", "/v1/simulations/stolen").status == 404
    assert not any(node["status"] == "draining" for node in admin.ok("GET", "/v1/nodes")["nodes"])


def test_these_tests_know_every_route_of_the_server():
    source = (Path(__file__).parents[2] / "crates/http/src/routes/mod.rs").read_text()
    served = {
        (method.upper(), path)
        for path, handlers in re.findall(r'\.route\(\s*"(.*?)",\s*(.*)', source)
        for method in re.findall(r"\b(get|put|post|delete)\(", handlers)
    }
    assert served == {*ROUTES, ("GET", "/v1/health")}


@pytest.mark.parametrize("token", [None, "stratus_made-up"])
def test_a_missing_or_unknown_token_is_refused(admin, private, token):
    for route in ROUTES:
        assert send(replace(admin, token=token), route, private).error == UNAUTHENTICATED, route


def test_a_revoked_token_is_refused_and_its_name_can_be_given_a_new_secret(admin, private):
    old = admin.grant("operator", "admin")
    assert old.ok("GET", "/v1/whoami")["role"] == "admin"
    admin.ok("DELETE", "/v1/tokens/operator")
    assert "operator" not in str(admin.ok("GET", "/v1/tokens"))
    admin.grant("operator", "admin").ok("GET", "/v1/tokens")
    for route in ROUTES:
        assert send(old, route, private).error == UNAUTHENTICATED, route


def test_a_grant_and_a_revocation_hold_at_once_at_every_node(cluster, admin):
    for attempt, node in enumerate(cluster.nodes * 5):
        brief = replace(admin.grant(f"brief:{attempt}", "read"), url=node.url)
        assert brief.send("GET", "/v1/simulations").status == 200
        admin.ok("DELETE", f"/v1/tokens/brief:{attempt}")
        assert brief.send("GET", "/v1/simulations").error == UNAUTHENTICATED


def test_a_node_with_no_leader_shows_the_status_but_stops_vouching_for_a_reader():
    with stratus.LocalCluster(nodes=3) as cluster:
        ada = Client(cluster.nodes[2].url, cluster.token).grant("ada", "write")
        cells = ada.simulation("tiny") + "/iterations/0/cells"
        assert ada.send("GET", cells).status == 200
        for node in cluster.nodes[:2]:
            node.kill()
        while (answer := ada.send("GET", cells)).status == 200:
            time.sleep(0.05)
        assert answer.error == (503, "unavailable")
        assert ada.send("GET", "/v1/status").error == (503, "unavailable")
        status = Client(ada.url, cluster.token).ok("GET", "/v1/status")
        assert (status["leader"], len(status["nodes"])) == (None, 3)
        assert status["simulations"][0]["committed"] == 0


def test_a_role_reaches_no_higher_than_its_own_routes(admin, ada, private):
    plots = admin.grant("ada:plots", "read")
    for route in needing("read"):
        assert send(plots, route, private).status == allowed(route), route
    for route in needing("write", "admin"):
        assert send(plots, route, private).error == FORBIDDEN, route
    for route in needing("admin"):
        assert send(ada, route, private).error == FORBIDDEN, route


def test_another_users_simulation_is_refused_and_is_not_listed(admin, private):
    grace = admin.grant("grace", "write")
    admin.simulation("private-forecast", priority=1)
    for route in needing("read", "write", under=SIM):
        assert send(grace, route, "private").error == FORBIDDEN, route
        if route != ("PUT", SIM):
            assert send(grace, route, private).error == FORBIDDEN, route
    for listing in "/v1/simulations", "/v1/status", "/metrics":
        assert b"private" in admin.send("GET", listing).body
        assert b"private" not in grace.send("GET", listing).body


def test_a_reader_may_read_and_fork_but_not_change(admin, ada):
    alan = admin.grant("alan", "write")
    shared = ada.simulation("shared", until=1, readers=["alan"]).rsplit("/", 1)[1]
    ada.ok("POST", f"/v1/simulations/{shared}/batches/known", arrow(table()))
    ada.ok("PUT", f"/v1/simulations/{shared}/probes/ada", PROBE)
    for route in needing("read", under=SIM):
        assert send(alan, route, shared).status == allowed(route), route
    for route in set(needing("write")) - {("POST", SIM + "/fork")}:
        assert send(alan, route, "shared").error == FORBIDDEN, route
    fork = alan.ok("POST", "/v1/simulations/shared/fork", {"name": "alans"})
    assert (fork["owner"], fork["readers"]) == ("alan", [])
    assert ada.send("GET", "/v1/simulations/alans").error == FORBIDDEN


def test_only_an_administrator_gives_priority_or_names_an_owner(admin, ada):
    for asked in {"priority": 1}, {"owner": "grace"}:
        assert ada.send("PUT", "/v1/simulations/mine", definition(**asked)).error == FORBIDDEN
    admin.simulation("forecast", priority=5, owner="ada")
    assert ada.ok("PUT", "/v1/simulations/forecast", definition(priority=5))["priority"] == 5
    assert ada.ok("POST", "/v1/simulations/forecast/fork", {"name": "trial"})["priority"] == 0


def test_no_secret_is_logged_stored_or_in_a_command_line():
    def talkative(node):
        node.environment["STRATUS_LOG"] = "debug"

    with stratus.LocalCluster(nodes=3, configure=talkative) as cluster:
        user = Client(cluster.nodes[0].url, cluster.token).grant("ada", "write")
        user.simulation("logged", until=1)
        key = (cluster.dir / "ca.key").read_text().splitlines()[1]
        for node in cluster.nodes:
            files = [node.log, Path(f"/proc/{node.pid}/cmdline"), *node.dir.rglob("*")]
            for content in (file.read_bytes() for file in files if file.is_file()):
                assert not any(
                    secret.encode() in content for secret in (cluster.token, user.token, key)
                )
        assert 'token="ada"' in cluster.nodes[0].log.read_text()
