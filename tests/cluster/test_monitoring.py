"""What an operator is told, and that telling it never holds up a node."""

import contextlib
import os
import signal

import stratus
from bench.costly_models import spinning, spinning_state
from cluster.cases import Case, eventually, nudging
from http_api.client import Client

CASE = Case((4, 20, 30))


def series(client):
    lines = client.send("GET", "/metrics").body.decode().splitlines()
    pairs = (line.rsplit(" ", 1) for line in lines if not line.startswith("#"))
    return {name: float(value) for name, value in pairs}


def test_only_a_reader_sees_that_a_forecast_is_stalled_and_others_that_they_cannot_see_it():
    stalled = 'stratus_simulation_stalled_seconds{simulation="forecast"}'
    unreadable = 'stratus_simulation_unreadable{simulation="forecast"}'
    with stratus.LocalCluster(2, threads=1) as cluster:
        prometheus, eve = (
            Client(cluster.nodes[0].url, cluster.create_token(user, "read"))
            for user in ("prometheus", "eve")
        )

        def seen_by_eve():
            return {name: value for name, value in series(eve).items() if "simulation=" in name}

        options = {"priority": 1, "retention": 0, "readers": ["prometheus"]}
        cluster.simulation("tornado", nudging(), CASE.initial, **options).run(2)
        eventually(lambda: series(prometheus).get(stalled) == 0, 60)
        assert series(prometheus)[unreadable] == 0
        assert seen_by_eve() == {unreadable: 1}
        assert eve.send("GET", "/v1/simulations/tornado").status == 403
        admin = Client(cluster.nodes[0].url, cluster.token)
        admin.ok("POST", "/v1/simulations/tornado/run", {"until": 10**9})
        cluster.nodes[1].kill()
        eventually(lambda: series(admin)[stalled] >= 2, 60)
        assert series(prometheus) == series(eve) == {"stratus_leader_reachable": 0}
        cluster.nodes[1].start()
        eventually(lambda: series(admin)[stalled] == 0, 120)
        cluster.open("tornado").cancel()
        slow = cluster.simulation("slow", spinning, spinning_state(10**7), **options)
        slow.run(1, wait=False)
        eventually(lambda: series(prometheus)[stalled] >= 2, 60)
        assert seen_by_eve() == {unreadable: 1}
        slow.cancel()
        eventually(lambda: series(prometheus)[stalled] == 0, 120)


def test_a_reader_sees_the_progress_of_a_forecast(cluster, name):
    forecast = cluster.simulation(name, nudging(), CASE.initial, priority=1, readers=[name])
    forecast.run(2)
    prometheus = Client(cluster.nodes[0].url, cluster.create_token(name, "read"))
    wanted = {f'stratus_simulation_{it}{{simulation="{name}"}}': 2 for it in ("committed", "until")}
    eventually(lambda: wanted.items() <= series(prometheus).items(), 60)
    forecast.delete()


def test_without_a_leader_no_node_is_said_to_be_up():
    with stratus.LocalCluster(3, threads=1) as cluster:
        survivor, *others = cluster.nodes
        client = Client(survivor.url, cluster.token)

        def told():
            seen = series(client)
            return seen.get("stratus_leader_reachable"), seen['stratus_nodes{status="up"}']

        eventually(lambda: told()[1] == 3)
        for node in others:
            node.kill()
        eventually(lambda: told() == (0, 0), 60)
        for path in "/v1/nodes", "/v1/status":
            nodes = client.ok("GET", path)["nodes"]
            assert [(node["status"], node["voter"]) for node in nodes] == [("unknown", False)] * 3
        for node in others:
            node.start()
        eventually(lambda: told() == (1, 3))


def test_a_node_works_and_stops_while_nobody_reads_its_log(tmp_path):
    pipe = tmp_path / "log"
    os.mkfifo(pipe)

    def log_to_the_pipe(node):
        if node.index == 0:
            node.wrapper = ["sh", "-c", f'exec "$@" 2>"{pipe}"', "sh"]

    with (
        os.fdopen(os.open(pipe, os.O_RDWR | os.O_NONBLOCK), "rb", buffering=0) as ends,
        stratus.LocalCluster(2, threads=1, configure=log_to_the_pipe) as cluster,
    ):

        def fill():
            with contextlib.suppress(BlockingIOError):
                while True:
                    os.write(ends.fileno(), b"\n")

        node = cluster.nodes[0]
        client = stratus.connect(node.url, cluster.token, discover=False, timeout_s=60)
        fill()
        client.simulation("unheard", nudging(), CASE.initial).run(2)
        log = bytearray()
        eventually(lambda: log.extend(ends.read() or b"") or b"unheard" in log)
        fill()
        node.signal(signal.SIGINT)
        eventually(lambda: not node.running, 60)
        assert node.returncode == -signal.SIGINT
