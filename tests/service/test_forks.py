"""The service goes on with a fork of its simulation, as it does after a restore."""

import pytest

import stratus
from service.office import PERSISTENCE, Office


@pytest.fixture
def office(cluster, name, tmp_path):
    return Office(cluster, name, tmp_path)


def go_on(office, first_in_doubt, monkeypatch):
    """Has a simulation that no machine has spoilt replaced, as if it were in doubt."""
    status = office.sim.status() | {"doubt": {"first": first_in_doubt}}
    monkeypatch.setattr(office.sim, "status", lambda: status)
    office.name += "-mended"
    return office.sim.go_on(office.name)


def spoil_second_cycle(office):
    """Runs three cycles with forecasts, of which the second has a file that is then taken back."""
    office.settings["forecast"] = PERSISTENCE
    for hour, value in enumerate([1, 1000, 10], 1):
        office.deliver(f"{hour}.parquet", [value], hour)
    office.run(3)
    (office.inbox / "taken/2.parquet").unlink()
    office.name += "-mended"


@pytest.mark.parametrize("is_parent_deleted", [False, True])
def test_the_cycle_that_a_fork_interrupts_is_published_with_all_its_inputs(
    office, monkeypatch, is_parent_deleted
):
    office.run(1)
    office.deliver("a.parquet", [1], 2)
    office.run(2, iterations=5, export=None, notify="true")
    office.deliver("b.parquet", [10], 3)
    with pytest.raises(stratus.Error, match="not published"):
        office.run(3, iterations=5, until=11, export=None, notify="false")
    go_on(office, 9, monkeypatch)
    if is_parent_deleted:
        office.sim.delete()
    office.run(4, until=12)
    assert (office.totals(), office.inputs()) == ([0, 11, 11], [[], ["b.parquet"], []])


def test_an_analysis_from_before_a_fork_is_published_from_its_parent(office, monkeypatch):
    office.deliver("a.parquet", [1], 1)
    with pytest.raises(stratus.Error, match="not published"):
        office.run(3, export=None, notify="false")
    go_on(office, 3, monkeypatch)
    office.run(3)
    assert office.totals() == [1, 1, 1]


def test_go_on_leaves_the_forecasts_from_commits_in_doubt_to_the_service(office, monkeypatch):
    office.run(4, forecast=PERSISTENCE)
    fork = go_on(office, 2, monkeypatch)
    assert ([it.id for it in fork.batches()], fork.status()["until"]) == (["forecast/2"], 2)
    office.run(4, forecast="false")
    assert [it.id for it in fork.batches()] == [f"forecast/{it}" for it in (2, 3, 4)]


@pytest.mark.parametrize("later_batches", [False, True])
def test_a_forecast_whose_start_has_changed_is_made_again(office, later_batches):
    spoil_second_cycle(office)
    without = ["2.parquet"] * later_batches
    office.sim.fork(office.name, 1, without=without, later_batches=later_batches)
    office.run(4)
    assert office.totals() == [1, 1, 11, 11]
    assert [total for total, _ in office.analyses("superseded")] == [1001, 1011]
    assert all(it.exists() for it in office.exports.iterdir())


@pytest.mark.parametrize(("bad", "commit"), [(1, 1), (2, 1), (3, 1), (3, 3)])
def test_a_file_that_a_fork_was_made_without_is_not_sent_again(office, bad, commit):
    values = [1, 10, 100]
    for hour, value in enumerate(values, 1):
        office.deliver(f"{hour}.parquet", [value], hour + 1)
    office.run(4)
    office.name += "-mended"
    office.sim.fork(office.name, commit, without=[f"{bad}.parquet"], later_batches=True)
    for hour in 5, 6:
        office.run(hour)
    assert office.totals()[-1] == 111 - values[bad - 1]
    assert "made without it" in office.reason(f"{bad}.parquet")


def test_the_service_goes_back_to_a_simulation_whose_fork_is_gone(office):
    office.deliver("a.parquet", [1], 1)
    office.run(2)
    office.name = (fork := office.sim.fork(f"{office.name}-mended")).name
    office.deliver("b.parquet", [10], 3)
    office.run(4)
    # As after a return to a backup from before the fork.
    fork.delete()
    office.name = office.sim.name
    office.run(5)
    assert (office.totals(), office.analyses("superseded")) == ([1, 1, 11, 11, 11], [])


def test_it_does_not_go_back_to_commits_that_the_fork_has_replaced(office):
    spoil_second_cycle(office)
    fork = office.sim.fork(office.name, 1)
    office.run(3)
    fork.delete()
    office.name = office.sim.name
    with pytest.raises(stratus.ConflictError, match=f"has fed {fork.name}"):
        office.run(4)


def test_a_fork_that_was_run_with_such_a_forecast_is_not_published(office):
    spoil_second_cycle(office)
    fork = office.sim.fork(office.name, 1, without=["2.parquet"], later_batches=True)
    fork.run(3)
    with pytest.raises(stratus.ConflictError, match=r"forecast/3.*--iteration 2 --later-batches"):
        office.run(4)
    office.name += "-again"
    fork.fork(office.name, 2, later_batches=True)
    office.run(4)
    assert office.totals() == [1, 1, 11, 11]


def test_neither_a_stranger_nor_the_replaced_simulation_is_taken_for_a_fork(office):
    office.run(2)
    name, stranger = (
        office.name,
        office.cluster.simulation(f"{office.name}-other", office.model, {"n": [0.0] * 8}),
    )
    office.name = office.sim.fork(f"{name}-mended").name
    office.run(3)
    for office.name in stranger.name, name:
        with pytest.raises(stratus.ConflictError, match=f"--name {name}-mended"):
            office.run(4)


@pytest.mark.parametrize("commit", [3, 4])
def test_a_fork_of_an_abandoned_history_is_refused_and_changes_nothing(office, commit):
    office.settings["iterations"] = 2
    office.run(1)
    office.deliver("bad.parquet", [1000], 2)
    office.run(3, until=5)
    (office.inbox / "taken/bad.parquet").unlink()
    office.name = mended = office.sim.fork(f"{office.name}-mended", 1).name
    office.run(3, until=5)
    office.name = office.sim.fork(f"{mended}-not", commit).name
    with pytest.raises(stratus.ConflictError, match=f"`--name {mended}`"):
        office.run(4, until=7)
    office.name = mended
    office.run(4, until=7)
    assert office.totals() == [0, 0, 0, 0]
