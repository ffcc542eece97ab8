"""On disks with little room, leases hold, and work that cannot fit keeps no other work out."""

import numpy as np
import pytest

import stratus
from cluster.cases import counting, eventually

MODEL, ROW = counting(reach=0), {"z": [0], "y": [1], "x": [1], "t": [1.0]}
#: A state of 2 MiB.
SHAPE = (2, 256, 512)


def with_room_for(states):
    """Three nodes that can reserve this many states."""
    return stratus.LocalCluster(3, threads=1, disk=f"{round(states * 2048 / 2.7)}KiB")


def create(cluster, name, shape=SHAPE, **options):
    return cluster.simulation(name, MODEL, {"count": np.zeros(shape)}, **options)


def require_a_cycle(forecast):
    forecast.observe(ROW)
    assert forecast.run(60)["count"].sum() == 4


def test_a_pinned_commit_outlasts_its_retention_and_the_run_waits_for_its_room():
    with with_room_for(9) as cluster:
        sim = create(cluster, "forecast", retention=0)
        sim.observe(ROW)
        sim.run(49)
        pinned = cluster._transport.json("POST", f"{sim._path}/iterations/49/pin?reader=7")
        sim.run(120, wait=False)
        eventually(lambda: "readers of expired commits" in str(cluster.status()["simulations"]))
        assert sim.status()["oldest"] == sim.committed == 50
        for node in cluster.nodes:
            one = stratus.connect(node.url, cluster.token, discover=False)._transport
            assert one.json("POST", f"{sim._path}/iterations/49/pin?reader=7") == pinned
        cluster._transport.json("POST", f"{sim._path}/release", {"readers": [7]})
        assert sim.run(120)["count"].sum() == 4


def test_a_pinned_commit_outlasts_its_retention_on_tight_disks():
    with stratus.LocalCluster(3, threads=1, disk="32MB") as cluster:
        sim = create(cluster, "forecast", (2, 512, 1024), retention=0)
        sim.run(49)
        state = sim.read(49)
        sim.run(50)
        eventually(lambda: sim.status()["oldest"] == 50)
        # Each node serves the commit until it has heard that.
        for node in cluster.nodes:
            stratus.connect(node.url, cluster.token, discover=False).open("forecast").cancel()
        assert state["count"][0, 0, 0] == 0


def test_a_run_whose_anchor_cannot_fit_is_refused_and_leaves_room_for_the_forecast():
    with with_room_for(13) as cluster:
        forecast = create(cluster, "forecast", (2, 4, 4), priority=1)
        with pytest.raises(stratus.CapacityError, match=r"iteration 60.*GB of disk"):
            create(cluster, "large").run(60, wait=False)
        require_a_cycle(forecast)


def test_an_assignment_that_cannot_fit_is_refused_and_leaves_room_for_the_forecast():
    with with_room_for(9) as cluster:
        forecast = create(cluster, "forecast", (2, 4, 4), priority=1)
        sim = create(cluster, "large", retention=0)
        for index in range(2):
            with pytest.raises(stratus.CapacityError, match=r"assignment.*GB of disk"):
                sim.assign({"count": 1.5}, id="guess", part=(index, 2))
        require_a_cycle(forecast)


def test_readings_that_fill_the_disks_pause_their_run_until_a_machine_is_added():
    with with_room_for(3) as cluster:
        sim = create(cluster, "probed", (2, 4, 4))
        sim.probe("masts", dict.fromkeys("zyx", np.zeros(1000)))
        sim.run(10**6, wait=False)
        eventually(lambda: "the disks are full" in str(cluster.status()["simulations"]))
        paused_at = sim.committed
        assert sim.read(paused_at - 1)["count"].sum() == 0
        assert sim.probes["masts"].sizes["iteration"] == paused_at
        cluster.add_node()
        sim.wait(paused_at + 1)


def as_reader(cluster, user):
    return stratus.connect(cluster.dir, cluster.create_token(user, "read")).open("forecast")


def test_a_user_reads_all_of_a_forecast_whose_disks_have_room_for_one_pin():
    with with_room_for(22) as cluster:
        create(cluster, "forecast", priority=1, readers="*").run(120)
        sim, iterations = as_reader(cluster, "ada"), [30, 60, 90, 120]
        for series in (iterations, [0, 50, 100]):
            assert not sim.read(series)["count"].to_numpy().any()
        assert not sim.read(list(range(21, 121)))["count"][:, 0, 5, 5].to_numpy().any()
        assert not any(sim.read(k)["count"].to_numpy().any() for k in iterations)


def test_a_user_opens_all_the_cycles_of_a_forecast_whose_disks_have_room_for_their_pins():
    with with_room_for(28) as cluster:
        forecast = create(cluster, "forecast", priority=1, readers="*")
        forecast.run(120)
        sim = as_reader(cluster, "ada")
        for iteration in (30, 60, 120):
            sim.url(iteration)
        forecast.run(260)
