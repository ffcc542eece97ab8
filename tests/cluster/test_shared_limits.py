"""What others do with a cluster does not use up a user's room."""

import contextlib
import itertools

import pytest

import stratus
from cluster.cases import Case, counting, eventually, nudging
from stratus.service.dividing import CycleBooking

MODEL, ROW = counting(reach=0, lifetime=1), {"z": [0], "y": [1], "x": [1], "t": [1.0]}


def create(client, name, **options):
    return client.simulation(name, MODEL, {"count": 0}, shape=(2, 4, 4), **options)


@pytest.mark.parametrize("keeping", [{"keep_every": 100}, {"retention": None}])
def test_an_endless_run_of_an_administrator_leaves_the_users_their_pool(cluster, name, keeping):
    ada = stratus.connect(cluster.url, cluster.create_token(name, "write"))
    forecast = create(cluster, name, **keeping)
    try:
        forecast.run(10**15, wait=False)
        experiment = create(ada, f"{name}-hers")
        experiment.observe(ROW)
        assert experiment.run(2)["count"].sum() == 1
    finally:
        forecast.delete()


def test_a_batch_with_its_own_lifetime_that_only_a_lease_keeps_is_not_charged(cluster, name):
    ada = stratus.connect(cluster.url, cluster.create_token(name, "write"))
    sim = create(ada, name, retention=0)
    sim.observe({column: values * 100_000 for column, values in ROW.items()}, lifetime=1)
    with_batch = cluster.limits(name)["disk_bytes"]["used"]
    sim.run(5)
    state = cluster.open(name).read(5)
    sim.run(50)
    sim.observe(ROW)
    eventually(lambda: sim.status()["oldest"] == 50)
    sim.tag("later", 50)
    assert cluster.limits(name)["disk_bytes"]["used"] < with_batch / 2
    assert state["count"].sum() == 100_000


def test_simulations_that_were_never_loaded_leave_room_for_another_user():
    with stratus.LocalCluster(3, threads=1, disk="200MB") as cluster:
        model, numbers = nudging().compile(3).to_json(), itertools.count()
        for user in "ada", "bo", "cy":
            client = stratus.connect(cluster.dir, cluster.create_token(user))
            for side in 512, 256, 128, 64, 32, 16:
                with contextlib.suppress(stratus.CapacityError):
                    for _ in range(10):
                        path = f"/v1/simulations/empty-{next(numbers)}"
                        definition = {"shape": [4, side, side], "model": model}
                        client._transport.change("PUT", path, definition)
        late = stratus.connect(cluster.dir, cluster.create_token("di"))
        sim = late.simulation("own", nudging(), dict.fromkeys(Case().initial, 0), shape=(4, 64, 64))
        assert sim.committed == 0


def test_a_users_metadata_leaves_room_for_the_forecasts_fork_after_a_small_node_has_joined():
    with stratus.LocalCluster(3, threads=1, memory="1GiB") as cluster:
        forecast, notes = create(cluster, "forecast", priority=1), {"history": "a" * 900_000}
        ada = stratus.connect(cluster.dir, cluster.create_token("ada"))
        for number in range(10):
            create(ada, f"case-{number}", attributes=notes)
        cluster.add_node(arguments=["--memory", "128MiB"])
        fork = forecast.fork("next")
        fork.observe(ROW)
        assert fork.run(2)["count"].sum() == 1
        with pytest.raises(stratus.CapacityError):
            create(ada, "another")
        create(cluster, "within-the-reserve", attributes=notes)
        with pytest.raises(stratus.CapacityError, match="of each node's memory"):
            [create(cluster, f"beyond-{number}", attributes=notes) for number in range(2)]


def test_no_room_is_needed_to_reach_an_iteration_before_a_forks_first(cluster, name):
    (parent := create(cluster, name, keep_every=3)).run(13)
    sender = parent.fork(f"{name}-fork")._sender(CycleBooking(room_until=10))
    assert sender.send(sender.prepare(ROW, "late")).first_iteration == 14
