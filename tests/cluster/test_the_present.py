"""A call that means the present gives a repeated script its first answer, or is refused."""

import subprocess
import sys
from functools import partial

import pytest
import xarray as xr

import stratus
from cluster.test_scripts_again import halving, scan

TOP = stratus.field("t").max()


def diagnosed(cluster, name):
    model = stratus.Model({"t": "f8"}, {}, lifetime=3, diagnostics={"seen": "f8"})

    @model.trigger
    def trigger(obs, state, emit):
        emit.diagnostics(seen=state.interpolate(obs).t)

    @model.aggregate
    def aggregate(cell, total):
        cell.t += 1

    return cluster.simulation(name, model, {"t": [0.0, 0.0]})


def test_calls_with_no_commit_give_the_first_runs_answers(cluster, name, tmp_path):
    def script():
        scan(sim := diagnosed(cluster, name), 0)
        for until in 2, 5:
            sim.run(until)
            yield xr.open_zarr(sim.export(tmp_path / f"{until}.zarr", overwrite=True)).t.values[0]
            yield sim.read().t.values[0], sim.derive(top=TOP).top.item()
            yield [sim.diagnostics(it)["seen"][0].as_py() for it in ("scan-0-None", {"x": [0]})]
            yield (fork := sim.fork(f"{name}-fork")).committed
            fork.delete()
        sim.run(9)

    assert [*script()] == [*script()] == [2, (2, 2), [1, 1], 2, 5, (5, 5), [2, 4], 5]


@pytest.mark.parametrize("has_asked", [False, True])
def test_a_script_that_has_no_commit_of_its_own_must_name_one(cluster, name, tmp_path, has_asked):
    path = (sim := diagnosed(cluster, name)).export(tmp_path / "initial.zarr")
    sim.run(5)
    sim = diagnosed(cluster, name)
    if has_asked:
        sim.run(1)
        sim.run(5, wait=False)
    export, derive = partial(sim.export, path, overwrite=True), partial(sim.derive, top=TOP)
    for call in export, derive, sim.url, partial(sim.diagnostics, {"x": [0]}):
        with pytest.raises(stratus.ConflictError, match="iteration="):
            call()
    assert xr.open_zarr(path).stratus_iteration == 0
    assert cluster.open(name).derive(top=TOP).top.item() == 5


def test_a_fork_that_is_made_again_takes_no_batch_of_a_later_cycle(cluster, name):
    def script():
        sim = halving(cluster, name)
        for hour in 1, 2:
            scan(sim, hour)
            sim.run(hour)
            yield sim.fork(f"{name}-{hour}", hour, later_batches=True)

    forks = [*script()]
    assert [it.id for it in script()] == [it.id for it in forks]
    forks[0].delete()
    with pytest.raises(stratus.ConflictError, match="yet to send"):
        next(script())


def test_a_script_that_moves_a_tag_along_its_run_goes_on_after_a_kill(cluster, name):
    def script():
        (sim := halving(cluster, name)).run(30, wait=False)
        for commit in 10, 20, 30:
            sim.wait(commit)
            yield sim.tag("published", commit, move=True)

    next(script())
    cluster.open(name).wait(30)
    assert [*script()] == [10, 20, 30]


def test_a_tag_that_is_offered_an_earlier_commit_stays_in_both_runs(cluster, name):
    for _ in range(2):
        (sim := halving(cluster, name)).run(20)
        sim.tag("latest", 10, move=True)
        with pytest.warns(UserWarning, match="stays at commit 10"):
            assert sim.tag("latest", 5, move=True) == 10
        assert sim.read("latest").stratus_iteration == 10
        sim.tag("latest", 15, move=True)


def test_a_wait_ends_if_a_rule_stops_the_run_first(cluster, name):
    ack = scan(sim := halving(cluster, name), 0)
    sim.run(2000, stop=stratus.Below("miss", 0.01), after=ack, wait=False)
    for _ in range(2):
        with pytest.raises(stratus.CancelledError, match="at iteration 8"):
            sim.wait(2000, timeout_s=120)
    assert sim.wait(8) == 8


def test_the_command_names_a_file_that_waits_beyond_until(cluster, name, tmp_path):
    (tmp_path / "job.py").write_text(
        "import stratus\nmodel, initial = stratus.Model({'t': 'f8'}), {'t': [0.0, 0.0]}\n"
        "model.aggregate(lambda cell, total: None)\n"
    )
    (tmp_path / "in").mkdir()
    words = ["run", "job.py", "in", "--cluster", cluster.dir, "--name", name, "--until", "3"]
    for number in range(2):
        (tmp_path / f"in/{number}.csv").write_text(f"x,site\n{number},a\n")
        command = [sys.executable, "-m", "stratus", *words]
        done = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
        assert done.returncode == number, done.stderr
    assert "1.csv waits for iteration 4" in done.stderr
