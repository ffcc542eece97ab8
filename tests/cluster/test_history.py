"""Reading, keeping, forking and exporting commits."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import xarray as xr

import stratus
from cluster.cases import Case, assert_same_bits, eventually, nudging, observe
from http_api.client import Client
from stratus import Sum, nearby
from stratus.client import state as reading

CASE = Case()


@pytest.fixture
def played(cluster, name):
    """A simulation at iteration 8, with batches that began at 1 and at 4."""
    simulation = cluster.simulation(name, nudging(), CASE.initial)
    sent = [observe(simulation, CASE.batch(0), "a")]
    simulation.run(3)
    sent.append(observe(simulation, CASE.batch(1), "b"))
    simulation.run(8)
    return simulation, sent


def test_history_lists_each_commit_with_its_digest_and_inputs(played):
    simulation, sent = played
    history = simulation.history()
    assert history.batches == [ack for ack, _ in sent]
    inputs = {commit.iteration: "".join(commit.inputs) for commit in history.commits}
    assert inputs == dict(enumerate(["", "a", "a", "a", "ab", "ab", "b", "b", "b"]))
    assert history.commits[-1].digest in repr(history)
    assert "8 of 8" in repr(simulation)


def test_run_gives_the_commit_that_it_asked_for_when_a_script_runs_again(played):
    simulation, sent = played
    for iteration in 9, 3, 8:
        state = simulation.run(until=iteration)
        assert_same_bits(state, CASE.expected(nudging(), sent, iteration))
        assert state.identical(simulation.read(iteration))
    assert simulation.run(until=3, wait=False) is None


def test_run_passes_over_an_expired_commit_whose_values_are_then_refused(cluster, name):
    simulation = cluster.simulation(name, nudging(), CASE.initial, retention=0)
    digest = simulation.run(until=1).stratus_digest
    simulation.run(until=51)
    eventually(lambda: simulation.status()["oldest"] == 50)
    expired = simulation.run(until=1)
    assert expired.stratus_digest == digest
    with pytest.raises(stratus.ExpiredError):
        expired.load()


def test_the_coordinates_in_a_netcdf_file_have_no_fill_value(cluster, name, tmp_path):
    grid = stratus.Grid.around(51.5, -0.1, shape=(2, 8, 8), spacing=1000)
    model = stratus.models.storm
    simulation = cluster.simulation(name, model, dict.fromkeys(model.state, 0), grid=grid)
    simulation.read().to_netcdf(tmp_path / "state.nc")
    with xr.open_dataset(tmp_path / "state.nc", decode_cf=False) as written:
        assert not [axis for axis in written.dims if "_FillValue" in written[axis].attrs]


def test_superseded_commits_are_recomputed(played):
    simulation, sent = played
    for iteration in 5, 0, 2:
        assert_same_bits(simulation.read(iteration), CASE.expected(nudging(), sent, iteration))
    with pytest.raises(stratus.NotFoundError):
        simulation.read(9)


@pytest.mark.parametrize(
    "key",
    [np.s_[2], np.s_[:, -1, 3:9], np.s_[::-1, 1::7, ::50], np.s_[1, 2, 3], np.s_[3:3], [4, 0, 4]],
    ids=str,
)
def test_a_lazy_field_is_indexed_like_an_array(cluster, name, monkeypatch, key):
    monkeypatch.setattr(reading, "WINDOW_BYTES", 2000)
    state = cluster.simulation(name, nudging(), CASE.initial).read()
    np.testing.assert_array_equal(state.t[key], CASE.initial["t"][key], strict=True)


def test_a_small_window_of_an_old_commit_is_right_without_a_replay(cluster, name):
    initial = {"t": np.random.default_rng(5).random((CASE.shape[0], 300, 300), "f4")}
    simulation = cluster.simulation(name, nudging(), initial)
    simulation.observe(CASE.batch(0))
    simulation.run(6)
    window = {"y": slice(10, 20), "x": slice(0, 15)}
    wanted = stratus.reference(nudging(), initial, [(1, CASE.batch(0))], until=5)
    old = simulation.read(5)
    assert np.array_equal(old.t.isel(window), wanted.t.isel(window))
    path = f"/v1/simulations/{name}/iterations/5/cells?if_stored=true"
    assert Client(cluster.url, cluster.token).send("GET", path).status == 409


def test_a_tag_keeps_a_commit_that_would_have_expired(cluster, name):
    simulation = cluster.simulation(name, nudging(), CASE.initial, retention=2)
    sent = [observe(simulation, CASE.batch(0), "a")]
    simulation.run(3)
    assert simulation.tag("analysis") == 3
    sent.append(observe(simulation, CASE.batch(1), "b"))
    simulation.run(120)
    eventually(lambda: simulation.status()["oldest"] > 6)
    with pytest.raises(stratus.ExpiredError):
        simulation.read(6)
    assert_same_bits(simulation.read("analysis"), CASE.expected(nudging(), sent, 3))
    simulation.untag("analysis")
    assert simulation.status()["tags"] == {}


def test_a_retention_of_none_is_for_ever_until_the_owner_changes_it(cluster, name):
    assert cluster.simulation(f"{name}-default", nudging(), CASE.initial).retention == 100
    simulation = cluster.simulation(name, nudging(), CASE.initial, retention=None)
    sent = [observe(simulation, CASE.batch(0), "a")]
    simulation.run(260)
    assert cluster.simulation(name, nudging()).retention is None
    assert_same_bits(simulation.read(3), CASE.expected(nudging(), sent, 3))
    with pytest.raises(stratus.ConflictError, match="set_retention"):
        cluster.simulation(name, nudging(), retention=5)

    simulation.set_retention(5)
    eventually(lambda: simulation.status()["oldest"] == 250)
    simulation.set_retention(None)
    simulation.run(400)
    assert simulation.status()["oldest"] == 250


def test_a_fork_goes_its_own_way_and_outlives_its_parent(played):
    simulation, sent = played
    fork = simulation.fork(f"{simulation.name}-fork", 4)
    assert fork.committed == 4
    simulation.delete()
    simulation.delete()
    sent.append(observe(fork, CASE.batch(2), "c"))
    fork.run(9)
    assert_same_bits(fork.read(), CASE.expected(nudging(), sent, 9))
    with pytest.raises(stratus.ExpiredError):
        simulation.run(9)


def test_a_fork_is_repeated_after_the_retention_and_the_readers_have_changed(played):
    simulation, _ = played
    fork = simulation.fork(f"{simulation.name}-fork", 4)
    fork.set_retention(None)
    simulation.set_readers("ada")
    again = simulation.fork(fork.name, 4)
    assert (again.id, again.retention, again.status()["readers"]) == (fork.id, None, [])


def test_a_failed_model_stops_at_its_last_commit_and_a_fork_goes_on(cluster, name, played):
    fragile = stratus.Model(
        state={"t": "f4"}, observation={"t": "f4"}, transition={"pull": Sum()}, reach=1, lifetime=9
    )

    @fragile.trigger
    def trigger(obs, state, emit):
        for k, j, i in nearby(obs):
            emit(k, j, i, pull=1 / obs.t)

    @fragile.aggregate
    def aggregate(cell, total):
        cell.t += total.pull

    simulation = cluster.simulation(f"{name}-fragile", fragile, CASE.initial)
    sent = [observe(simulation, CASE.batch(0), "good")]
    simulation.run(2)
    simulation.observe(CASE.batch(1) | {"t": np.zeros(400)}, id="zeros")
    with pytest.raises(stratus.ModelError, match=r"(?s)iteration 3.*without=\['zeros'\]"):
        simulation.run(5)
    assert simulation.committed == 2
    with pytest.raises(stratus.ModelError):
        simulation.observe(CASE.batch(2), id="later")
    played[0].run(9)

    fork = simulation.fork(f"{name}-without", without=["zeros"])
    fork.run(5)
    assert_same_bits(fork.read(), CASE.expected(fragile, sent, 5))
    mended = simulation.fork(f"{name}-mended", model=nudging(), later_batches=True)
    mended.run(5)
    assert mended.history().commits[-1].inputs == ("good", "zeros")


def test_an_export_is_the_commit_and_replaces_nothing_else(cluster, name, tmp_path, monkeypatch):
    monkeypatch.setattr(reading, "WINDOW_BYTES", 4000)
    grid = stratus.Grid.around(35.3, -97.3, shape=CASE.shape, spacing=500)
    simulation = cluster.simulation(name, nudging(), CASE.initial, grid=grid)
    simulation.observe(CASE.batch(0))
    simulation.run(2)
    path = simulation.export(tmp_path / "out.zarr", progress=True)
    xr.testing.assert_identical(xr.open_zarr(path, chunks=None), simulation.read(2))
    simulation.export(path, 2)
    with pytest.raises(stratus.ConflictError):
        simulation.export(path, 1)
    with pytest.raises(stratus.ConflictError):
        simulation.export(tmp_path, overwrite=True)
    assert xr.open_zarr(simulation.export(path, 1, overwrite=True)).stratus_iteration == 1


def test_an_export_of_the_same_cells_at_another_time_is_another_commit(cluster, name, tmp_path):
    simulation = cluster.simulation(name, nudging(), CASE.initial)
    assert simulation.run(1).stratus_digest == simulation.run(2).stratus_digest
    simulation.export(tmp_path / "out.zarr", 1)
    with pytest.raises(stratus.ConflictError):
        simulation.export(tmp_path / "out.zarr", 2)


def test_an_export_is_flushed_before_it_gets_its_name(played, tmp_path, monkeypatch):
    """After a power cut, Zarr would read zeros for a missing chunk."""
    path, flushed, fsync = tmp_path / "out.zarr", {}, os.fsync

    def noted_fsync(descriptor):
        fsync(descriptor)
        flushed.setdefault(path.exists(), set()).add(os.fstat(descriptor).st_ino)

    monkeypatch.setattr(os, "fsync", noted_fsync)
    played[0].export(path)
    assert flushed[False] >= {it.stat().st_ino for it in (path, *path.rglob("*"))}
    assert tmp_path.stat().st_ino in flushed[True]


def test_an_interrupted_overwrite_leaves_no_partly_deleted_export(played, tmp_path, monkeypatch):
    (simulation, _), unlink = played, os.unlink
    path = simulation.export(tmp_path / "out.zarr", 1)
    old_chunk = (path / "t/c/0/0/0").stat().st_ino

    def interrupted_unlink(name, *, dir_fd=None):
        inode = os.stat(name, dir_fd=dir_fd).st_ino
        unlink(name, dir_fd=dir_fd)
        if inode == old_chunk:
            raise KeyboardInterrupt

    with monkeypatch.context() as patch:
        patch.setattr(os, "unlink", interrupted_unlink)
        with pytest.raises(KeyboardInterrupt):
            simulation.export(path, 2, overwrite=True)
    left = xr.open_zarr(path)
    assert_same_bits(left, simulation.read(left.stratus_iteration))


def test_a_repeated_export_removes_the_draft_of_one_that_was_killed(played, tmp_path):
    path = played[0].export(tmp_path / "out.zarr")
    (draft := tmp_path / ".out.zarr.killed.partial").mkdir()
    (draft / "lock").touch()
    played[0].export(path)
    assert list(tmp_path.iterdir()) == [path]


def test_cancelling_ends_a_waiting_run_and_the_next_carries_on(played):
    simulation, sent = played
    with ThreadPoolExecutor() as pool:
        running = pool.submit(simulation.run, 10**9)
        simulation.wait(10)
        simulation.cancel()
        with pytest.raises(stratus.CancelledError):
            running.result()
    until = simulation.status()["until"] + 1
    simulation.run(until)
    assert_same_bits(simulation.read(), CASE.expected(nudging(), sent, until))


def test_ctrl_c_leaves_the_simulation_running(cluster, name):
    simulation = cluster.simulation(name, nudging(), CASE.initial)
    if (child := os.fork()) == 0:
        try:
            signal.signal(signal.SIGINT, signal.default_int_handler)
            simulation.run(10**9)
        except KeyboardInterrupt:
            os._exit(0)
        finally:
            os._exit(1)
    simulation.wait(3)
    os.kill(child, signal.SIGINT)
    assert os.waitpid(child, 0)[1] == 0
    simulation.wait(simulation.committed + 3)
    simulation.delete()


def test_history_is_listed_in_pages_and_outlasts_the_retention(cluster, name, monkeypatch):
    simulation = cluster.simulation(name, nudging(), CASE.initial, retention=0)
    early = [simulation.observe(CASE.batch(0), id=f"early-{n}") for n in range(40)]
    simulation.run(3)
    first = simulation.history().commits
    simulation.run(260)
    late = simulation.observe(CASE.batch(1), id="late")
    simulation.run(262)

    assert simulation.history(stop=4).commits == first
    assert simulation.history(stop=4).batches == early
    assert simulation.history(start=261).batches == [late]
    assert list(simulation.batches()) == [*early, late]
    assert list(simulation.batches(7, 9)) == early[7:9]
    monkeypatch.setattr("stratus.client.reading.DEFAULT_COMMITS", 5)
    assert [commit.iteration for commit in simulation.history().commits] == [*range(258, 263)]
    assert list(simulation.statistics(start=0).iteration) == [*range(1, 263)]

    page = simulation._get("/history?from_iteration=2&commits=3&from_sequence=38&batches=2")
    assert [commit["iteration"] for commit in page["commits"]] == [2, 3, 4]
    assert [batch["id"] for batch in page["batches"]] == ["early-38", "early-39"]
    assert (page["next_iteration"], page["next_sequence"]) == (5, 40)


def test_an_old_id_counts_once_in_a_simulation_and_in_a_fork_that_outlives_it(cluster, name):
    simulation = cluster.simulation(name, nudging(), CASE.initial, retention=0)
    acks = [simulation.observe(CASE.batch(0), id=f"old-{n}") for n in range(40)]
    simulation.run(120)
    fork = simulation.fork(f"{name}-fork", without=["old-7"])
    assert simulation.observe(CASE.batch(0), id="old-7") == acks[7]
    simulation.delete()
    assert fork.observe(CASE.batch(0), id="old-8") == acks[8]
    with pytest.raises(stratus.ConflictError):
        fork.observe(CASE.batch(1), id="old-9")
    again = fork.observe(CASE.batch(1), id="old-7")
    assert again.first_iteration == 121
    assert list(fork.batches()) == [*acks[:7], *acks[8:], again]


def test_a_forks_history_and_the_reference_agree_when_it_leaves_out_a_live_batch(cluster, name):
    parent = cluster.simulation(name, nudging(), CASE.initial)
    tables = {"kept": CASE.batch(0), "left-out": CASE.batch(1)}
    for batch, table in tables.items():
        parent.observe(table, id=batch)
    parent.run(2)
    fork = parent.fork(f"{name}-fork", without=["left-out"])
    fork.run(5)
    first, *later = fork.history(start=2).commits
    assert first.digest == parent.history().commits[-1].digest
    assert later[0].inputs == ("kept",)
    batches = [(ack.first_iteration, tables[ack.id]) for ack in fork.batches()]
    expected = stratus.reference(nudging(), fork.read(2), batches, until=5, start=2)
    assert [commit.digest for commit in later] == expected.attrs["digests"][-3:]
