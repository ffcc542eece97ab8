"""Open bugs of memory and disk: limits that are passed, and waits for room that cannot come."""

import contextlib
import resource
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest

import stratus
from cluster.test_memory import as_arrow, batch, noise, peak_rss_mib, turbulent, user, zeros
from cluster.test_memory_of_transfers import BATCHES, sized
from http_api.client import Client
from known_issues.marks import defect, open_bug
from stratus.client.transport import Request

#: An idle cluster answers these requests in well under a second, or never.
PATIENCE_S = 15

adding = stratus.Model(
    {"t": "f4"}, {"t": "f4"}, {"t": stratus.Sum(2**-20)}, diagnostics={"t": "f4"}, cross_check=False
)


@adding.trigger
def _(obs, state, emit):
    emit(int(obs.y + 0.5), int(obs.x + 0.5), t=obs.t)
    emit.diagnostics(t=state.interpolate(obs).t)


@adding.aggregate
def _(cell, total):
    cell.t += total.t


def begun(links, cluster, method, path, body=None, node=0, token=None):
    """The answer to a request, unread, on a connection that stays open."""
    link = Client(cluster.nodes[node].url, None).connect(None)
    links.callback(link.close)
    link.request(method, path, body, {"Authorization": f"Bearer {token or cluster.token}"})
    return link.getresponse()


def require_diagnostics(cluster, node):
    client = stratus.connect(node.url, cluster.token, ca=cluster.dir / "ca.pem", discover=False)
    with defect(stratus.UnavailableError):
        client._transport.send(Request("GET", f"{BATCHES}/radar/diagnostics"), PATIENCE_S)


@open_bug("crash or hang", "P59, P105")
def test_diagnostics_do_not_wait_for_their_own_memory():
    """The diagnostics of a large batch on a large grid never come, on an idle cluster."""
    with sized([512] * 3) as cluster:
        sim = cluster.simulation("forecast", adding, zeros(2000))
        sim.observe(batch(620_000, 2000), id="radar")
        sim.run(1)
        require_diagnostics(cluster, cluster.nodes[0])


@open_bug("crash or hang", "P59, P105")
def test_a_large_node_gives_the_diagnostics_of_a_batch_that_small_nodes_hold():
    """On nodes of mixed sizes, the diagnostics of a large batch never come."""
    with stratus.LocalCluster(3, threads=1, memory="256MiB", disk="20GB") as cluster:
        sim = cluster.simulation("forecast", adding, zeros(100))
        sim.observe(batch(1_900_000, 100), id="radar")
        sim.run(1)
        require_diagnostics(cluster, cluster.add_node(arguments=["--memory", "2GiB"]))


@open_bug("crash or hang", "P22, P25")
def test_bookings_that_a_later_iteration_cannot_hold_are_refused():
    """Booked batches that overlap later are all acknowledged, and the run pauses for memory."""
    with sized([256] * 3) as cluster:
        sim, rows = cluster.simulation("forecast", adding, zeros(500)), batch(1_000_000, 500)
        bookings = (sim.observe(rows, at=first, lifetime=30) for first in range(14, 0, -1))
        with defect(pytest.fail.Exception), pytest.raises(stratus.CapacityError):
            list(bookings)


def require_batch_of_forecast(cluster, rows):
    forecast = stratus.connect(cluster.dir, timeout_s=PATIENCE_S).open("forecast")
    with defect(stratus.Error, "disk"):
        forecast.observe(batch(rows, 100))


@open_bug("other", "P58, P62")
def test_a_run_whose_anchor_cannot_fit_leaves_room_for_the_forecast():
    """An administrator's run that cannot fit on the disks keeps the forecast's batches out."""
    with stratus.LocalCluster(3, threads=1, memory="1GiB", disk="250MB") as cluster:
        cluster.simulation("forecast", adding, zeros(100), priority=1)
        with contextlib.suppress(stratus.CapacityError):
            cluster.simulation("large", turbulent, zeros(3600)).run(60, wait=False)
        require_batch_of_forecast(cluster, 10)


@open_bug("other", "P26, P58", by_timing=True)
def test_an_assignment_that_cannot_fit_leaves_room_for_the_forecast():
    """An assignment that cannot fit on the disks stands still, and its shares keep batches out."""
    with stratus.LocalCluster(3, threads=1, memory="1GiB", disk="325MB") as cluster:
        cluster.simulation("forecast", adding, zeros(100), priority=1)
        cluster.simulation("large", turbulent, state := noise(4900, 4900), retention=0)
        sim = stratus.connect(cluster.dir).open("large")
        sim._transport.timeout_s = 2

        def share(index):
            with contextlib.suppress(stratus.CapacityError, stratus.UnavailableError):
                sim.assign(state, id="guess", part=(index, 2))

        with ThreadPoolExecutor() as clients:
            list(clients.map(share, range(2)))
        require_batch_of_forecast(cluster, 200_000)


@open_bug("other", "P59, P61", by_timing=True)
def test_one_users_small_batches_leave_room_for_anothers():
    """One user's many small batches can have another user's first batch refused."""
    with sized([128] * 2) as cluster:
        ada, bob, row = user(cluster, "ada"), user(cluster, "bob"), batch(1, 8)
        gauges = [ada.simulation(f"gauge-{number}", adding, zeros(8)) for number in range(32)]
        sondes = bob.simulation("sondes", adding, zeros(8))
        ada._transport.timeout_s = bob._transport.timeout_s = PATIENCE_S

        def flood(sim):
            with contextlib.suppress(stratus.CapacityError, stratus.UnavailableError):
                for number in range(400):
                    sim.observe(row, id=str(number))

        with ThreadPoolExecutor(len(gauges)) as clients:
            list(clients.map(flood, gauges))
        with defect(stratus.UnavailableError, "batches"):
            sondes.observe(row)


def require_peak(nodes, limit_mib):
    peak_mib = max(map(peak_rss_mib, nodes))
    with defect():
        assert peak_mib <= limit_mib


@open_bug("other", "P60, P120", by_timing=True)
def test_metadata_within_the_quotas_fits_a_node():
    """Simulations with large attributes take a node to twice its `--memory`."""
    attributes = {"history": "a" * 900_000}
    with sized([256] * 3) as cluster:
        for client in (user(cluster, f"user-{number}") for number in range(6)):
            with contextlib.suppress(stratus.CapacityError):
                for _ in range(17):
                    name = f"case-{len(cluster.simulations())}"
                    client.simulation(name, turbulent, zeros(8), attributes=attributes)
        require_peak(cluster.nodes, 256)


@open_bug("other", "P60", by_timing=True)
def test_batches_that_were_given_up_count_against_memory():
    """While other nodes are paused, batches that time out and are sent again pile up in memory."""
    with sized([256] * 3) as cluster:
        cluster.simulation("forecast", adding, zeros(500))
        (gateway, *others), rows = cluster.nodes, batch(2_000_000, 500)
        options = {"ca": cluster.dir / "ca.pem", "discover": False}
        sim = stratus.connect(gateway.url, cluster.token, **options).open("forecast")
        sim._transport.timeout_s = 1

        def insist(id):
            for _ in range(8):
                with contextlib.suppress(stratus.UnavailableError):
                    sim.observe(rows, id=id)

        for node in others:
            node.pause()
        with ThreadPoolExecutor() as clients:
            list(clients.map(insist, "ab"))
        for node in others:
            node.resume()
        require_peak([gateway], 256)


@open_bug("other", "P60", by_timing=True)
def test_a_run_leaves_room_for_the_windows_that_are_being_read():
    """A run that starts beside slow readers takes a small node past its `--memory`."""
    with sized([128] * 2) as cluster, contextlib.ExitStack() as links:
        cluster.simulation("idle", turbulent, noise(940, 4400), readers="*")
        sim = cluster.simulation("large", turbulent, noise(3400, 3400), retention=0)
        path = "/v1/simulations/idle/iterations/0/cells"
        tokens = cluster.create_token("ada", "read"), cluster.token
        answers = [begun(links, cluster, "GET", path, token=token) for token in tokens]
        with contextlib.suppress(stratus.UnavailableError):
            sim.run(20, timeout_s=PATIENCE_S)
        assert [answer.status for answer in answers] == [200, 200]
        require_peak(cluster.nodes, 128)


@open_bug("other", "P60", by_timing=True)
def test_a_small_holder_loads_a_cycles_batches_a_few_at_a_time():
    """Small nodes beside a large one pass their `--memory` as a cycle with many batches begins."""
    with sized([256, 256, 256, 4096]) as cluster:
        sim, rows = cluster.simulation("forecast", adding, zeros(500)), batch(500_000, 500)
        with contextlib.suppress(stratus.CapacityError):
            for number in range(40):
                sim.observe(rows, id=str(number), at=2)
        with contextlib.suppress(stratus.CapacityError, stratus.UnavailableError):
            sim.run(2, timeout_s=2 * PATIENCE_S)
        require_peak(cluster.nodes[:3], 256)


@open_bug("other", "P60", by_timing=True)
def test_idle_connections_count_against_memory():
    """2,000 idle connections take a node of 128 MiB past its `--memory`."""
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    body = as_arrow(pa.table(batch(8000, 500)))
    with sized([128] * 3) as cluster, contextlib.ExitStack() as links:
        cluster.simulation("forecast", adding, zeros(500))
        for _ in range(2000):
            begun(links, cluster, "POST", f"{BATCHES}/a", body).read()
        require_peak(cluster.nodes[:1], 128)
