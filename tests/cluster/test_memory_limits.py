"""What the nodes could never hold is refused when it is asked for, and each user has a share."""

import contextlib
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

import stratus
from cluster.test_memory import batch, sized, turbulent, user, zeros
from cluster.test_memory_of_requests import PATIENCE_S, adding, require_peak
from http_api.client import Client, definition

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="it reads /proc")


def test_bookings_that_a_later_iteration_cannot_hold_are_refused():
    with sized([256] * 3) as cluster:
        sim, rows = cluster.simulation("forecast", adding, zeros(500)), batch(1_000_000, 500)
        bookings = (sim.observe(rows, at=first, lifetime=30) for first in range(14, 0, -1))
        with pytest.raises(stratus.CapacityError, match=r"in iteration 14, .* 6000000 live"):
            list(bookings)
        sim.observe(rows, at=1, lifetime=13)
        sim.run(15)


def test_one_users_small_batches_leave_room_for_anothers():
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
        sondes.observe(row)


def test_metadata_within_the_quotas_fits_a_node():
    attributes = {"history": "a" * 900_000}
    with sized([256] * 3) as cluster:
        for client in (user(cluster, f"user-{number}") for number in range(6)):
            with contextlib.suppress(stratus.CapacityError):
                for _ in range(17):
                    name = f"case-{len(cluster.simulations())}"
                    client.simulation(name, turbulent, zeros(8), attributes=attributes)
        require_peak(cluster.nodes, 256)


def test_an_administrators_metadata_fits_a_node_even_if_nothing_is_loaded():
    body = definition(metadata={"attributes": {"history": "a" * 900_000}})
    with sized([256] * 3) as cluster:
        admin = Client(cluster.url, cluster.token)
        answers = [admin.send("PUT", f"/v1/simulations/case-{n}", body) for n in range(60)]
        assert (answers[-1].status, b"metadata" in answers[-1].body) == (507, True)
        admin.ok("DELETE", "/v1/simulations/case-0")
        admin.ok("PUT", "/v1/simulations/another", body)
        require_peak(cluster.nodes, 256)


def test_runs_with_large_probes_fit_a_node():
    positions = {axis: batch(30_000, 32)[axis] for axis in "yx"}
    with sized([256] * 3) as cluster:
        sims = [cluster.simulation(f"case-{n}", turbulent, zeros(32)) for n in range(18)]
        for sim in sims:
            with contextlib.suppress(stratus.CapacityError):
                sim.probe("stations", positions)
        for sim in sims:
            sim.run(20, wait=False)
        for sim in sims:
            sim.wait(20)
        require_peak(cluster.nodes, 256)
