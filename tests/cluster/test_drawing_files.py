"""A file's rows draw the same random numbers on nodes of any size."""

import pandas as pd
import pyarrow.parquet as pq
import pytest

import stratus
from stratus.service.dividing import CycleBooking, FileSender

FIELDS = [f"v{it}" for it in range(10)]


def summing(trigger):
    model = stratus.Model({"t": "f8"}, dict.fromkeys(FIELDS, "f8"), {"drawn": stratus.Sum()})
    model.trigger(trigger)

    @model.aggregate
    def aggregate(cell, total):
        cell.t = total.drawn + cell.random()

    return model


def drawing(obs, state, emit):
    emit(0, drawn=obs.random())


def counting(obs, state, emit):
    emit(0, drawn=1.0)


def as_the_service(sim, path):
    return FileSender(sim, path.name, CycleBooking()).send({0: pq.read_table(path)})


@pytest.fixture
def path(tmp_path):
    pd.DataFrame(0.0, range(240_000), ["x", *FIELDS]).to_parquet(tmp_path / "a.parquet")
    return tmp_path / "a.parquet"


@pytest.mark.parametrize("send", [stratus.Simulation.ingest, as_the_service])
def test_a_file_draws_the_same_numbers_on_small_nodes(cluster, name, path, send):
    def digest(nodes):
        nodes.simulation(name, summing(drawing), {"t": [0, 0]})
        sim = nodes.open(name)
        assert send(sim, path) == sim.ingest(path)
        return sim.run(1).stratus_digest

    with stratus.LocalCluster(3, threads=1, memory="128MiB") as small:
        assert digest(small) == digest(cluster)


def test_a_fork_divides_files_as_its_own_trigger_needs(cluster, name, path):
    staged = summing(drawing)

    @staged.stage
    def warm(cell, state):
        cell.t += 1

    plain = cluster.simulation(name, summing(counting), {"t": [0, 0]})
    drawn = plain.fork(f"{name}-a", model=staged)
    forks = drawn.fork(f"{name}-b", seed=1), drawn.fork(f"{name}-c", model=summing(counting))
    assert [len(sim.ingest(path)) for sim in (plain, drawn, *forks)] == [1, 2, 2, 1]
