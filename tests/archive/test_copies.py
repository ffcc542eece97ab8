"""A copy of an expired commit gives nobody more than the original does."""

from concurrent.futures import ThreadPoolExecutor

import pytest

import stratus
from archive.forecast import Forecast
from archive.test_restore import local_cluster
from cluster.cases import eventually


@pytest.fixture
def cluster(bucket):
    with local_cluster(2) as cluster:
        cluster.archive.set(bucket)
        (sim := Forecast(cluster, readers=["eve"]).sim).run(50)
        eventually(lambda: sim.status()["oldest"] == 50)
        yield cluster


def test_a_reader_who_is_removed_during_a_recall_gets_no_copy(cluster, gateway):
    eve = stratus.connect(cluster.url, cluster.create_token("eve", "read"))
    is_planning, may_go_on = gateway.hold(lambda call: call.is_a("GET", "definition.json"))
    with ThreadPoolExecutor() as pool:
        reading = pool.submit(eve.open("forecast").read, 20)
        assert is_planning.wait(120)
        cluster.open("forecast").set_readers([])
        may_go_on.set()
    assert isinstance(reading.exception(), stratus.Error)
    assert len(cluster.simulations()) == 1


def test_an_administrators_copy_cannot_be_run_and_needs_the_administrators_token(cluster):
    boss, wall = (
        stratus.connect(cluster.url, cluster.create_token(*token))
        for token in [("boss", "admin"), ("boss:wall", "read")]
    )
    boss.open("forecast").read(2).load()
    name = cluster.simulations()[-1]["name"]
    with pytest.raises(stratus.ConflictError, match="can only be read"):
        boss.open(name).run(9)
    with pytest.raises(stratus.AccessError):
        wall.open(name)
    assert not wall.simulations()
    cluster.revoke_token("boss")
    assert len(cluster.simulations()) == 1
