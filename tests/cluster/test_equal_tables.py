"""A table with no id that equals a stored one is refused, unless both are for one iteration."""

import re
import warnings

import pytest

import stratus
from cluster.test_whole_tables import hourly, summing, written
from stratus.client.sending import Sender


@pytest.fixture
def sim(cluster, name):
    return summing(cluster, name, lifetime=1)


def reading(mm):
    return {"x": [1.0], "v": [mm]}


def total(sim, until):
    return float(sim.run(until)["θ"][1])


@pytest.mark.parametrize("way", ["observe", "ingest", "another handle", "fork"])
def test_a_reading_that_equals_an_earlier_cycles_is_refused(cluster, sim, way):
    for cycle, mm in enumerate([2.0, 5.0], 1):
        sim.observe(reading(mm))
        sim.run(cycle)
    first, _ = before = [*sim.batches()]
    sim = sim.fork(f"{sim.name}-fork") if way == "fork" else sim
    sim = cluster.open(sim.name) if way == "another handle" else sim
    with pytest.raises(stratus.ConflictError, match=f"give id='{first.id}'"):
        sim.ingest([(None, reading(2.0))]) if way == "ingest" else sim.observe(reading(2.0))
    assert sim.observe(reading(2.0), first.id) == first
    assert sim.observe(reading(2.0), if_equal="same") == first
    assert [*sim.batches()] == before
    sim.observe(reading(2.0), "third")
    assert total(sim, 3) == 9


def test_a_file_that_is_observed_again_in_a_later_cycle_is_refused(sim, tmp_path):
    sim.observe(path := written(tmp_path / "a.csv"))
    sim.run(1)
    with pytest.raises(stratus.ConflictError, match="equal table"):
        sim.observe(path)


def test_equal_tables_for_one_iteration_count_once_and_the_caller_is_told(cluster, sim):
    acks = sim.observe(reading(2.0)), sim.observe(reading(5.0), at=1)
    for handle in sim, cluster.open(sim.name):
        with pytest.warns(stratus.EqualTableWarning, match=acks[0].id) as warned:
            assert handle.observe(reading(2.0)) == acks[0]
        assert warned[0].filename == __file__
    assert total(sim, 1) == 7
    with pytest.warns(stratus.EqualTableWarning):
        assert sim.observe(reading(5.0), at=1) == acks[1]


@pytest.mark.parametrize("between", [None, "observe", "run"])
def test_only_the_next_call_retries_one_that_raised(cluster, sim, monkeypatch, between):
    upload = Sender._upload

    def unanswered(sender, batch):
        upload(sender, batch)
        raise stratus.UnavailableError("No node answers.")

    monkeypatch.setattr(Sender, "_upload", unanswered)
    with pytest.raises(stratus.UnavailableError):
        sim.observe(reading(2.0))
    monkeypatch.undo()
    cluster.open(sim.name).run(1)
    if between:
        sim.observe(reading(5.0)) if between == "observe" else sim.run(1)
    else:
        with warnings.catch_warnings(action="error", category=stratus.EqualTableWarning):
            assert sim.observe(reading(2.0)).sequence == 0
    with pytest.raises(stratus.ConflictError, match=re.escape('if_equal="same"')):
        sim.observe(reading(2.0))


def test_an_index_tells_the_files_of_two_cycles_apart_with_kinds_too(cluster, name, tmp_path):
    sim, acks = summing(cluster, name, lifetime=1, kinds={"gauge": 0}), []
    for cycle, hour in enumerate([0, 2], 1):
        acks.append(sim.observe(written(tmp_path / f"{hour}.parquet", hourly(hour))))
        assert total(sim, cycle) == 0.25 * cycle
    with pytest.raises(stratus.ConflictError, match=acks[0].id):
        sim.observe(hourly(0))
    assert sim.observe(hourly(0), if_equal="same") == acks[0]
    assert [*sim.batches()] == acks
