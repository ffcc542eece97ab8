"""On disks with little room, neither a reader nor work that cannot fit keeps other work out."""

import numpy as np
import pytest

import stratus
from cluster.cases import counting, eventually
from http_api.client import Client
from stratus.client.transport import Request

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


def require_no_wait(cluster, until, read):
    """The forecast reaches `until`, although a user goes on calling `read` until that gets 410."""
    forecast = cluster.open("forecast")
    forecast.run(until, wait=False)

    def is_expired():
        try:
            read()
        except stratus.ExpiredError:
            return True
        return False

    eventually(lambda: is_expired() and forecast.committed == until)


def pin_before_the_anchor(cluster):
    """A user opens commit 49 of a new forecast. Returns a call that checks its cells."""
    forecast = create(cluster, "forecast", priority=1, readers="*", retention=0)
    forecast.observe(ROW, id="first")
    forecast.run(49)
    state = as_reader(cluster, "ada").read(49)

    def read():
        assert state["count"][0, :4, :4].sum() == 4

    return read


def test_a_reader_does_not_hold_up_a_forecast_whose_disks_have_room_for_no_pin():
    with with_room_for(9) as cluster:
        require_no_wait(cluster, 51, pin_before_the_anchor(cluster))


def test_a_reader_does_not_hold_up_a_forecast_whose_inputs_have_grown():
    with with_room_for(12) as cluster:
        read = pin_before_the_anchor(cluster)
        cluster.open("forecast").observe(dict.fromkeys("zyxt", np.zeros(1 << 17)), id="large")
        require_no_wait(cluster, 51, read)


def test_a_reader_does_not_hold_up_a_forecast_that_has_lost_a_machine():
    with with_room_for(9) as cluster:
        cluster.add_node()
        read = pin_before_the_anchor(cluster)
        cluster.nodes[3].kill()
        eventually(lambda: read() or cluster.status()["declared_dead"])
        require_no_wait(cluster, 51, read)


def test_a_reader_with_no_pin_does_not_hold_up_a_forecast():
    with with_room_for(22) as cluster:
        forecast = create(cluster, "forecast", priority=1, readers="*")
        forecast.run(120)
        ada = as_reader(cluster, "ada")._transport

        def read():
            for k in (50, 0):
                path = f"{forecast._path}/iterations/{k}/cells?low=0,0,0&high=1,1,1"
                assert not any(ada.send(Request("GET", path))[1])

        read()
        require_no_wait(cluster, 201, read)


def test_a_reader_whose_lease_gave_way_reads_on_from_the_archive(tmp_path):
    with with_room_for(18) as cluster:
        cluster.archive.set(tmp_path)
        forecast = create(cluster, "forecast", priority=1, retention=0)
        forecast.observe(ROW, id="first")
        forecast.run(49)
        state, other = forecast.read(49), create(cluster, "other", retention=0)
        forecast.run(101)
        eventually(lambda: forecast.status()["oldest"] == 100)
        client = Client(cluster.nodes[0].url, cluster.token)
        assert client.send("POST", f"{forecast._path}/iterations/49/pin").status == 410
        other.delete()
        assert state["count"].sum() == 4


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
