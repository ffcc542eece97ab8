"""A radar volume that an earlier release read otherwise, and sent with no id, counts once."""

import pytest

import stratus
from client.test_superobs import GRID, SITE, volume
from stratus import radar

#: What 1fa55793 made of `read(superob=2000)`.
OLD_ID = "rows-eab0765a6ec0f7fb4adc310900a03a3f"


def read(dbz=40.0, **options):
    scan = volume(dbz, 1.0)
    scan["sweep_0"]["elevation"].values[:] = 60
    return radar.read(scan, GRID, site=SITE, **options).table


def taking(cluster, name, *fields, **options):
    model = stratus.Model({"t": "f4"}, dict.fromkeys(fields, "f4"), **options)
    model.trigger(lambda obs, state, emit: None)
    model.aggregate(lambda cell, total: None)
    return cluster.simulation(name, model, {"t": 0}, grid=GRID)


@pytest.fixture
def sim(cluster, name):
    return taking(cluster, name, "value", kinds={"reflectivity": 0, "radial_velocity": 0})


@pytest.fixture
def upgraded(monkeypatch):
    monkeypatch.setattr("stratus.client.sending.is_from_earlier_release", lambda _: True)


@pytest.mark.usefixtures("upgraded")
def test_superobservations_that_an_earlier_release_sent_count_once(sim):
    sim.observe(table := read(superob=2000), OLD_ID)
    for form in table, table.to_pandas():
        with pytest.raises(stratus.ConflictError, match="give it an id"):
            sim.observe(form)
    assert len([*sim.batches()]) == 1
    assert [sim.observe(table, "new").sequence, sim.observe(table, at=5).sequence] == [1, 2]


def test_gates_that_a_fork_has_from_an_earlier_release_count_once(cluster, name):
    sim = taking(cluster, name, "dbz", lifetime=9)
    sim.observe(read(), OLD_ID)
    sim.run(1)
    with pytest.raises(stratus.ConflictError, match="give it an id"):
        sim.fork(f"{name}-fork").observe(read())


@pytest.mark.usefixtures("upgraded")
def test_volumes_need_no_ids_once_all_old_tables_are_accounted_for(sim):
    old, new = read(superob=2000), read(30.0, superob=2000)
    assert sim.observe(old, sim._sender().prepare(old, None).id) == sim.observe(old)
    assert sim.observe(new).sequence == 1


@pytest.mark.usefixtures("upgraded")
def test_volumes_need_no_ids_beside_those_of_this_release(cluster, sim):
    sim.observe(read(superob=2000))
    assert cluster.open(sim.name).observe(read(30.0, superob=2000)).sequence == 1
