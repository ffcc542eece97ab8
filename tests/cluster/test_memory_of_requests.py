"""Requests and runs share one pool, and neither waits for the other for ever."""

import contextlib
import http.client
import resource
import sys
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest

import stratus
from cluster.test_memory import as_arrow, batch, noise, peak_rss_mib, send, sized, turbulent, zeros
from cluster.test_memory_of_transfers import BATCHES
from cluster.test_memory_turns import start_endless_run
from http_api.client import Client

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="it reads /proc")

PATIENCE_S = 15
WINDOW = "/v1/simulations/idle/iterations/0/cells"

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


def require_peak(nodes, limit_mib):
    print("peaks:", *(peaks_mib := list(map(peak_rss_mib, nodes))))
    assert max(peaks_mib) <= limit_mib


def test_batches_that_were_given_up_count_against_memory():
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


def test_a_run_leaves_room_for_the_windows_that_are_being_read():
    with sized([128] * 2) as cluster, contextlib.ExitStack() as links:
        cluster.simulation("idle", turbulent, values := noise(940, 4400), readers="*")
        sim = cluster.simulation("large", turbulent, noise(3400, 3400), retention=0)
        tokens = cluster.create_token("ada", "read"), cluster.token
        answers = [begun(links, cluster, "GET", WINDOW, token=token) for token in tokens]
        with contextlib.suppress(stratus.UnavailableError):
            sim.run(20, timeout_s=PATIENCE_S)
        assert [answer.status for answer in answers] == [200, 200]
        assert all(answer.read() == values["t"].tobytes() for answer in answers)
        sim.wait(20)
        require_peak(cluster.nodes, 128)


def test_a_reader_who_keeps_a_forecast_from_its_memory_is_cut_off():
    with sized([128] * 2) as cluster, contextlib.ExitStack() as links:
        cluster.simulation("idle", turbulent, values := noise(940, 4400))
        sim = cluster.simulation("large", turbulent, noise(3200, 3200), retention=0, priority=1)
        covered, borrowed = (begun(links, cluster, "GET", WINDOW) for _ in range(2))
        sim.run(3)
        assert covered.read() == values["t"].tobytes()
        with pytest.raises((http.client.IncompleteRead, OSError)):
            borrowed.read()
        require_peak(cluster.nodes, 128)


def test_an_endless_run_yields_to_a_window_that_is_larger_than_the_headroom():
    with sized([128] * 2) as cluster:
        cluster.simulation("idle", turbulent, values := noise(1880, 4400))
        large = start_endless_run(cluster, 3200)
        for node in range(2):
            assert send(cluster, "GET", WINDOW, node=node) == (200, values["t"].tobytes())
        large.wait(large.committed + 3)
        require_peak(cluster.nodes, 128)


def test_a_small_holder_loads_a_cycles_batches_a_few_at_a_time():
    with sized([256, 256, 256, 4096]) as cluster:
        sim, rows = cluster.simulation("forecast", adding, zeros(500)), batch(500_000, 500)
        with contextlib.suppress(stratus.CapacityError):
            for number in range(40):
                sim.observe(rows, id=str(number), at=2)
        with contextlib.suppress(stratus.CapacityError, stratus.UnavailableError):
            sim.run(2, timeout_s=2 * PATIENCE_S)
        require_peak(cluster.nodes[:3], 256)


def test_idle_connections_count_against_memory():
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    body = as_arrow(pa.table(batch(8000, 500)))
    with sized([128] * 3) as cluster, contextlib.ExitStack() as links:
        cluster.simulation("forecast", adding, zeros(500))
        for _ in range(2000):
            begun(links, cluster, "POST", f"{BATCHES}/a", body).read()
        require_peak(cluster.nodes[:1], 128)
