"""Common beginners' mistakes, each of which must give a clear error without a timeout."""

from concurrent.futures import ThreadPoolExecutor

import pytest

import stratus
from cluster.cases import Case, eventually, nudging

CASE = Case()


@pytest.fixture
def simulation(cluster, name):
    return cluster.simulation(name, nudging(), CASE.initial)


def test_one_machine_refuses_a_simulation_until_another_is_added():
    with pytest.warns(UserWarning, match="One machine"):
        cluster = stratus.LocalCluster(nodes=1)
    with cluster:
        with pytest.raises(stratus.InvalidError, match="two machines"):
            cluster.simulation("alone", nudging(), CASE.initial)
        cluster.add_node()
        cluster.simulation("alone", nudging(), CASE.initial).run(1)


def test_closing_a_local_cluster_ends_the_calls_that_are_under_way():
    with ThreadPoolExecutor() as pool, stratus.LocalCluster(nodes=2) as cluster:
        for node in cluster.nodes:
            node.pause()
        call = pool.submit(cluster.simulations)
        eventually(call.running)
        for node in cluster.nodes:
            node.kill()
    with pytest.raises(stratus.UnavailableError, match="has been closed"):
        call.result()


def test_no_batch_overtakes_a_refused_one_when_they_go_one_by_one(simulation):
    batches = {str(n): CASE.batch(n) for n in range(3)}
    waiting = iter((batches | {"1": {"t": [0]}}).items())
    with pytest.raises(stratus.InvalidError):
        simulation.ingest(waiting, threads=1)
    assert [id for id, _ in waiting] == ["2"]
    assert [ack.sequence for ack in simulation.ingest(batches.items(), threads=1)] == [0, 1, 2]


def test_a_misspelt_column_is_shown(simulation):
    batch = CASE.batch(0)
    batch["Temp"] = batch.pop("t")
    with pytest.raises(stratus.InvalidError, match=r"no column `t`.*Temp"):
        simulation.observe(batch)


def test_positions_in_metres_are_told_that_they_count_in_cells(simulation):
    with pytest.raises(stratus.InvalidError, match=r"in cells: .*x from 0 to 40") as refusal:
        simulation.observe({"z": [0], "y": [0], "x": [2500], "t": [0]})
    assert refusal.value.reasons[0]["column"] == "x"


def test_an_export_does_not_pass_for_netcdf(simulation, tmp_path):
    with pytest.raises(stratus.InvalidError, match="to_netcdf"):
        simulation.export(tmp_path / "state.nc")


def test_iterations_do_not_count_from_the_end(simulation):
    for call in simulation.read, simulation.run:
        with pytest.raises(stratus.InvalidError, match="from 0 up"):
            call(-1)


def test_waiting_for_what_nobody_asked_for_says_to_run(simulation):
    with pytest.raises(stratus.UnavailableError, match=r"`run\(3\)`"):
        simulation.wait(3, timeout_s=0)


@pytest.mark.parametrize(
    ("option", "advice"),
    [({"retention": -1}, "retention: "), ({"grid": CASE.shape}, "shape=")],
)
def test_a_bad_option_is_named(cluster, name, option, advice):
    with pytest.raises(stratus.InvalidError, match=advice):
        cluster.simulation(name, nudging(), CASE.initial, **option)
