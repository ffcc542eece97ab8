"""No single damaged file keeps an archived commit from being restored."""

import shutil
import tarfile
from pathlib import Path

import pytest

import stratus
from archive.forecast import CYCLE, Forecast
from archive.test_restore import flip, local_cluster, second_copy
from cluster.cases import eventually

INPUTS = "batches/*", "assignments/*/t/c/0/0/0"


def test_every_input_and_the_first_state_may_lose_one_copy(folder):
    with local_cluster(2) as cluster:
        cluster.archive.set(folder, state_every=100)
        (forecast := Forecast(cluster)).cycles(range(2))
        cluster.archive.wait()
    files = [it for kind in (*INPUTS, "states/*/t/c/0/0/0") for it in folder.glob(f"*/*/{kind}")]
    for damaged, harm in (files, flip), ([*map(second_copy, files)], Path.unlink):
        for path in damaged:
            harm(path)
        with local_cluster(2) as cluster:
            cluster.archive.restore(folder, take_over=True)
            forecast.check(cluster.open("forecast").read(), 2 * CYCLE)
            problems = cluster.archive.verify().problems
            assert [it.endswith("written again") for it in problems] == [True] * len(files)
            assert not cluster.archive.verify().problems
    for path in files[0], second_copy(files[0]):
        flip(path)
    with local_cluster(2) as cluster, pytest.raises(stratus.InvalidError, match=files[0].name):
        cluster.archive.restore(folder, take_over=True)


def test_pruning_deletes_both_copies_and_gives_a_tags_state_a_second(folder):
    with local_cluster(2) as cluster:
        cluster.archive.set(folder)
        (forecast := Forecast(cluster)).cycles(range(2))
        forecast.sim.tag("tornado", 60)
        forecast.cycles(range(2, 6))
        cluster.archive.wait()
        cluster.archive.prune(0)
    state = min(folder.glob("*/*/states/*"))
    inputs = [it for kind in ("batches", "assignments") for it in folder.glob(f"*/*/{kind}/*")]
    assert {*folder.glob("*/*/copies/*")} == {*map(second_copy, [state, *inputs])}
    shutil.rmtree(state)
    with local_cluster(2) as cluster:
        cluster.archive.restore(folder, take_over=True)
        forecast.check(cluster.open("forecast").read("tornado"), 60)


def tagged_forecast(cluster, folder, until):
    """Its tag is recomputed from the state whose chunk is returned."""
    cluster.archive.set(folder)
    (forecast := Forecast(cluster)).cycles(range(2))
    forecast.sim.tag("tornado", 60)
    forecast.sim.run(until)
    cluster.archive.wait()
    eventually(lambda: forecast.sim.status()["oldest"] == until)
    return forecast, next(folder.glob("*/*/states/0000000050-*/t/c/0/0/0"))


def check_tag(folder, forecast):
    with local_cluster(2) as cluster:
        cluster.archive.restore(folder, take_over=True)
        forecast.check(cluster.open("forecast").read("tornado"), 60)


def test_a_tags_state_at_the_horizon_of_pruning_has_a_second_copy(folder):
    with local_cluster(2) as cluster:
        forecast, chunk = tagged_forecast(cluster, folder, 100)
        cluster.archive.prune(0)
        second_copy(chunk).unlink()
        cluster.archive.verify()
    assert not [*folder.glob("*/*/states/0000000000-*")]
    flip(chunk)
    check_tag(folder, forecast)


def test_verify_names_the_damaged_second_copy_of_a_tags_state(folder):
    with local_cluster(2) as cluster:
        _, chunk = tagged_forecast(cluster, folder, 200)
        cluster.archive.prune(0)
        flip(second_copy(chunk))
        (problem,) = cluster.archive.verify().problems
        assert f"{second_copy(chunk)} fails its checksum; it has been written again" in problem


def test_pruning_keeps_what_a_tags_damaged_state_is_recomputed_from(folder):
    with local_cluster(2) as cluster:
        forecast, chunk = tagged_forecast(cluster, folder, 200)
        other = Forecast(cluster, "other").sim
        cluster.archive.wait()
        other.delete()
        cluster.archive.wait()
        flip(chunk)
        with pytest.raises(stratus.InvalidError, match=f"{chunk} fails its checksum"):
            cluster.archive.prune(0)
        assert not cluster.archive.deleted()
    check_tag(folder, forecast)


def test_pruning_mends_a_tags_damaged_state_that_the_cluster_holds(folder):
    with local_cluster(2) as cluster:
        cluster.archive.set(folder)
        (forecast := Forecast(cluster, keep_every=100)).sim.run(200)
        cluster.archive.wait()
        eventually(lambda: forecast.sim.status()["oldest"] == 200)
        flip(next(folder.glob("*/*/states/0000000100-*/t/c/0/0/0")))
        cluster.archive.prune(0)
    assert not [*folder.glob("*/*/states/0000000050-*")]
    with local_cluster(2) as cluster:
        cluster.archive.restore(folder, take_over=True)
        forecast.check(cluster.open("forecast").read(100), 100)


def test_verify_gives_the_inputs_of_format_3_their_second_copies(tmp_path):
    with tarfile.open(Path(__file__).with_name("format-3.tar.xz")) as packed:
        packed.extractall(tmp_path, filter="data")
    with local_cluster(2) as cluster:
        cluster.archive.restore(folder := tmp_path / "archive", take_over=True)
        assert not cluster.archive.verify().problems
    for path in (it for kind in INPUTS for it in folder.glob(f"*/forecast-*/{kind}")):
        flip(path)
    with local_cluster(2) as cluster:
        assert cluster.archive.restore(folder, take_over=True) == {"forecast": 5 * CYCLE}
