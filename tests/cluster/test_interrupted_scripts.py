"""A script is stopped where it has changed more than its input, and is started again."""

import pytest

import stratus
from cluster.cases import eventually
from cluster.test_set_aside import adding
from cluster.test_whole_tables import summing
from stratus.client import lease


class StoppedError(Exception):
    pass


def sweep(cluster, name, cases, stop_at=None):
    sim, results = summing(cluster, name, lifetime=1), []
    for value in cases:
        trial = sim.fork(f"{name}-trial", 0)
        if value:
            trial.observe({"x": [0], "v": [value]}, f"case-{value}")
        results.append(trial.run(1)["θ"].values[0])
        if value == stop_at:
            raise StoppedError
        trial.delete()
    return results


@pytest.mark.parametrize("cases", [[1, 100], [0, 100], [1, 0]])
def test_a_sweep_that_reuses_a_forks_name_keeps_its_cases_apart(cluster, name, cases):
    with pytest.raises(StoppedError):
        sweep(cluster, name, cases, stop_at=cases[1])
    before = (trial := cluster.open(f"{name}-trial")).status()["batch_count"]
    with pytest.raises(stratus.ConflictError, match="a name of its own"):
        sweep(cluster, name, cases)
    assert trial.status()["batch_count"] == before
    trial.delete()
    assert sweep(cluster, name, cases) == cases


def test_a_sweep_that_is_stopped_in_its_first_case_goes_on(cluster, name):
    with pytest.raises(StoppedError):
        sweep(cluster, name, [1, 100], stop_at=1)
    assert sweep(cluster, name, [1, 100]) == [1, 100]


def mending(cluster, name, caught=stratus.ModelError, *, stops=False):
    sim = cluster.simulation(name, adding, {"t": 0}, shape=(1, 1))
    sim.run(2)
    sim.observe({"y": [0], "x": [0], "t": [-999]}, "scan")
    try:
        return sim.run(4).t.item()
    except caught:
        sim.set_aside("scan")
        if stops:
            raise StoppedError from None
        sim.observe({"y": [0], "x": [0], "t": [-999]}, "scan")
        sim.observe({"y": [0], "x": [0], "t": [5]}, "mended")
        return sim.run(4).t.item()


def test_a_batch_that_was_set_aside_is_not_acknowledged_as_if_it_counted(cluster, name):
    with pytest.raises(StoppedError):
        mending(cluster, name, stops=True)
    with pytest.raises(stratus.ConflictError, match=r"set_aside\(\['scan'\]\)"):
        mending(cluster, name)
    assert (job := cluster.open(name)).committed == 2
    assert job.observe({"y": [0], "x": [0], "t": [-999]}, "scan").is_set_aside
    for _ in range(2):
        assert mending(cluster, name, stratus.ConflictError) == 4 + 2 * 5


def test_the_dataset_that_run_returns_keeps_its_commit(cluster, name):
    before = (sim := summing(cluster, name)).run(10)
    cluster.open(name).run(300)
    eventually(lambda: sim.status()["oldest"] > 10)
    assert before.load().stratus_iteration == 10


def test_it_does_so_too_if_another_process_runs_the_simulation_on(cluster, name):
    before = (sim := summing(cluster, name)).run(10)
    eventually(lambda: lease._last_results[sim._path]._is_kept)
    sim._transport.change("POST", f"{sim._path}/run", {"until": 300})
    eventually(lambda: sim.status()["oldest"] > 10)
    assert before.load().stratus_iteration == 10


def test_a_result_that_is_dropped_takes_no_lease(cluster, name):
    (sim := summing(cluster, name)).run(1)
    assert sim._path not in lease._last_results
