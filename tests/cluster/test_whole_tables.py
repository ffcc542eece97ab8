"""A table is taken whole, and a stored batch stands for one file."""

import io
import json
import threading
import warnings

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import stratus
from cluster.cases import counting, eventually
from stratus.client.connections import Attempt
from stratus.client.transport import Request

GAUGES = pd.DataFrame({"x": [1.0, 5.0], "v": [0.25, 0.5]})


def summing(cluster, name, **options):
    model = stratus.Model({"θ": "f8"}, {"v": "f8"}, {"v": stratus.Sum()}, **options)

    @model.trigger
    def trigger(obs, state, emit):
        emit(int(obs.x), v=obs.v)

    @model.aggregate
    def aggregate(cell, total):
        cell.θ += total.v

    return cluster.simulation(name, model, {"θ": np.zeros(8)})


def written(path, table=GAUGES):
    path.parent.mkdir(parents=True, exist_ok=True)
    table.to_csv(path, index=False) if path.suffix == ".csv" else table.to_parquet(path)
    return path


def test_files_with_one_name_and_equal_rows_each_count_once(cluster, name, tmp_path):
    sim = summing(cluster, name)
    sim.ingest(written(tmp_path / "monday/a.parquet").parent)
    for count, day in enumerate(["tuesday", "friday"], 2):
        for answers in {written(tmp_path / day / "a.parquet"): "new"}, None:
            acks = sim.ingest(tmp_path, if_equal=answers)
            assert sorted(ack.sequence for ack in acks) == list(range(count))
    assert [ack.id for ack in sim.ingest(tmp_path / "tuesday")] == ["tuesday/a.parquet"]
    assert sim.run(1)["θ"][1] == 0.75


def test_a_field_with_a_greek_name_is_read(cluster, name):
    assert summing(cluster, name).read()["θ"].values.tolist() == [0] * 8


@pytest.mark.parametrize("option", [{"batch_rows": 0}, {"batch_rows": 2.0}, {"threads": 0}])
def test_ingest_names_a_bad_option(cluster, name, tmp_path, option):
    with pytest.raises(stratus.InvalidError, match=next(iter(option))):
        summing(cluster, name).ingest(written(tmp_path / "a.parquet"), **option)


def test_an_interrupted_ingest_sends_nothing_once_it_has_raised(cluster, name, monkeypatch):
    sim, send = summing(cluster, name), Attempt.send
    is_sending, has_raised, ended = threading.Event(), threading.Event(), []

    def held_back(attempt, method, *arguments, **options):
        if method != "POST":
            return send(attempt, method, *arguments, **options)
        ended.append(done := threading.Event())
        is_sending.set()
        has_raised.wait()
        try:
            return send(attempt, method, *arguments, **options)
        finally:
            done.set()

    class Interrupted(list):
        def __iter__(self):
            yield "noon", GAUGES
            is_sending.wait()
            raise KeyboardInterrupt

    monkeypatch.setattr(Attempt, "send", held_back)
    with pytest.raises(KeyboardInterrupt):
        sim.ingest(Interrupted([None]))
    has_raised.set()
    eventually(lambda: all(done.is_set() for done in ended))
    assert sim.batch("noon") is None


def test_a_trigger_that_meets_only_inherited_batches_warns_once(
    cluster, name, tmp_path, monkeypatch
):
    monkeypatch.setenv("STRATUS_CACHE", str(tmp_path))
    sim = cluster.simulation(name, counting(), {"count": 0}, shape=(2, 4, 4))
    sim.observe(dict.fromkeys("zyxt", np.ones(1)))
    fork = sim.fork(f"{name}-fork", model=counting(reach=0), later_batches=True)
    with pytest.warns(stratus.CrossCheckWarning, match="trigger was not checked"):
        fork.run(1)
    with warnings.catch_warnings(action="error", category=stratus.CrossCheckWarning):
        fork.run(2)
        sim.run(1)


def posted(cluster, sim, values, query="", kind=7):
    """Posts a Parquet file as it is, with these values of `v`."""
    table = pa.table(
        {"x": np.arange(float(len(values))), "v": values, "kind": [kind] * len(values)}
    )
    pq.write_table(table, file := io.BytesIO())
    path = f"/v1/simulations/{sim.name}/batches/a{query}"
    return json.loads(cluster._transport.send(Request("POST", path, file.getvalue()))[1])


@pytest.mark.parametrize("is_categorical", [False, True])
def test_a_node_takes_the_durations_of_a_parquet_file_as_seconds(cluster, name, is_categorical):
    sim, values = summing(cluster, name), pa.array([90_000], pa.duration("ms"))
    posted(cluster, sim, values.dictionary_encode() if is_categorical else values)
    assert cluster.open(name).run(1)["θ"][0] == 90


def test_a_column_of_only_nulls_is_one_of_missing_numbers(cluster, name):
    answer = posted(cluster, summing(cluster, name), pa.nulls(3), "?invalid=drop")
    assert [(it["reason"], it["rows"]) for it in answer["reasons"]] == [("null", 3)]


@pytest.mark.parametrize("kind", [-1, 2])
def test_a_node_refuses_a_number_that_is_no_kind(cluster, name, kind):
    sim = summing(cluster, name, kinds={"radar": 0, "sonde": 0})
    with pytest.raises(stratus.InvalidError, match="kind"):
        posted(cluster, sim, [1.0], kind=kind)
    assert posted(cluster, sim, [1.0], kind=1)["rows"] == 1


def test_two_files_that_would_share_an_id_are_refused_before_either_is_sent(
    cluster, name, tmp_path
):
    sim = summing(cluster, name)
    folders = [written(tmp_path / day / "a.parquet").parent for day in ("monday", "tuesday")]
    with pytest.raises(stratus.InvalidError, match="would both have the id"):
        sim.ingest(folders)
    assert not list(sim.batches())


def test_a_file_counts_once_through_a_link_to_its_folder(cluster, name, tmp_path):
    sim = summing(cluster, name)
    (tmp_path / "latest").symlink_to(written(tmp_path / "in/monday/a.parquet").parent)
    assert sim.ingest(tmp_path / "in") == sim.ingest(tmp_path / "latest")


def test_a_file_keeps_its_id_though_a_file_of_the_parent_has_that_name(cluster, name, tmp_path):
    sim = summing(cluster, name)
    (first,) = sim.ingest(written(tmp_path / "in/monday/noon.parquet").parent)
    other = written(tmp_path / "in/noon.parquet", GAUGES.assign(v=[9.0, 0.5]))
    with pytest.raises(stratus.ConflictError, match="has the id of"):
        sim.ingest(tmp_path / "in")
    assert [*sim.batches()] == [first]
    assert sim.ingest(tmp_path / "in", if_equal={other: "new"}) == sim.ingest(tmp_path / "in")
    assert sim.run(1)["θ"][1] == 9.25
