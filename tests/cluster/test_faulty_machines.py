"""One machine's memory or processor is faulty."""

import platform
import struct
import warnings

import numpy as np
import pytest
import xarray as xr
from click.testing import CliRunner

import stratus
from audit import hardware
from cluster.cases import Case, assert_same_bits, eventually, observe
from http_api.client import Client
from stratus import cli
from stratus.status import render

CASE = Case((8, 60, 80))
#: A number that is nowhere in a node's memory but in the model.
DECAY = 0.9871234567891234


def decaying(reports=False):
    model = stratus.Model(
        state={"t": "f4"},
        observation={"t": "f4"},
        transition={"t": stratus.Sum(2**-24)},
        reach=1,
        **({"statistics": {"rows": stratus.Sum()}, "diagnostics": {"t": "f4"}} if reports else {}),
    )

    @model.trigger
    def trigger(obs, state, emit):
        emit(int(obs.z), int(obs.y), int(obs.x), t=obs.t / 100)
        if reports:
            emit.statistics(rows=1)
            emit.diagnostics(t=obs.t)

    @model.aggregate
    def aggregate(cell, total):
        cell.t = cell.t * DECAY + total.t

    return model


@pytest.fixture
def cluster():
    with stratus.LocalCluster(4, threads=1) as cluster:
        yield cluster


def start(cluster, reports=False, **options):
    """A simulation at iteration 13, its batch, and the node that computes its first cell."""
    sim = cluster.simulation("forecast", decaying(reports), CASE.initial, **options)
    sent = [observe(sim, CASE.batch(0), "first")]
    sim.run(13)
    return sim, sent, next(it for it in cluster.nodes if it.id == sim.blocks()[0]["node"])


def spoil_the_compiled_model(node):
    """The node's arithmetic stays sound, so only another machine's result can show this."""
    assert hardware.flip(node.pid, struct.pack("<d", DECAY), byte=5)


def faulty(cluster):
    return [it["id"] for it in cluster.status()["nodes"] if it["faulty"]]


def command(cluster, *words):
    result = CliRunner().invoke(cli.stratus, [*words, "--cluster", str(cluster.dir)])
    assert result.exit_code == 0, result.output
    return result.output


def test_a_flipped_cell_is_never_committed(cluster):
    sim, sent, _ = start(cluster)
    pattern = np.asarray(CASE.expected(decaying(), sent, 13)["t"])[4, 29, 1:4].tobytes()
    assert sum(hardware.flip(node.pid, pattern) for node in cluster.nodes)
    assert_same_bits(sim.run(30), CASE.expected(decaying(), sent, 30))
    eventually(lambda: "bits flipped in the memory" in render(cluster.status()))
    assert faulty(cluster) == []


@pytest.mark.skipif(platform.machine() != "x86_64", reason="needs x86-64")
def test_a_node_that_rounds_wrongly_is_named_and_changes_no_commit(cluster):
    sim, sent, wrong = start(cluster)
    hardware.round_upwards(wrong.pid)
    assert_same_bits(sim.run(30), CASE.expected(decaying(), sent, 30))
    assert eventually(lambda: faulty(cluster)) == [wrong.id]
    assert f"by node {wrong.id} on {wrong.machine}" in command(cluster, "status")
    assert sim.status()["doubt"] is None


def test_commits_of_a_faulty_machine_are_in_doubt_and_a_fork_goes_on(cluster, tmp_path):
    sim, sent, wrong = start(cluster, reports=True)
    sim.probe("mast", {"z": [1], "y": [2], "x": [3]})
    spoil_the_compiled_model(wrong)
    sent.append((sim.observe(CASE.batch(1), id="second", at=16), CASE.batch(1)))
    with pytest.raises(stratus.ModelError, match=f"on {wrong.machine} has computed wrong"):
        sim.run(100)
    assert faulty(cluster) == [wrong.id]
    doubt = sim.status()["doubt"]
    assert doubt["first"] <= 14
    with pytest.warns(stratus.DoubtfulCommitWarning, match=wrong.machine):
        exported = xr.open_zarr(sim.export(tmp_path / "doubtful.zarr"))
    with pytest.warns(stratus.DoubtfulCommitWarning):
        served = xr.open_zarr(sim.url(), storage_options=cluster.storage_options)
    assert exported.attrs["stratus_doubt"] == served.attrs["stratus_doubt"]
    with pytest.warns(stratus.DoubtfulCommitWarning):
        sim.window("t", z=0)
    with pytest.warns(stratus.DoubtfulCommitWarning):
        assert sim.derive(top=stratus.field("t").max("z")).attrs["stratus_doubt"]
    with pytest.warns(stratus.DoubtfulCommitWarning):
        assert sim.read(slice(9, 15)).attrs["stratus_doubt"]
    assert "stratus_doubt" not in sim.read(doubt["first"] - 1).attrs
    check_that_reports_are_in_doubt(sim, doubt)
    check_the_header_of_a_doubt(Client(cluster.url, cluster.token))

    assert "The first was 14." in command(cluster, "go-on", "forecast", "mended")
    assert_same_bits(cluster.open("mended").run(100), CASE.expected(decaying(), sent, 100))
    command(cluster, "clear-fault", str(wrong.id), "--by", "id")
    assert faulty(cluster) == []


def test_go_on_keeps_the_stop_rule_and_its_first_commit(cluster):
    sim, sent, wrong = start(cluster, reports=True)
    spoil_the_compiled_model(wrong)
    with pytest.raises(stratus.ModelError, match="has computed wrong"):
        sim.run(300, stop=stratus.Below("rows", 1e9), after=99)
    command(cluster, "go-on", "forecast", "mended")
    mended = cluster.open("mended")
    mended.wait(100)
    assert (mended.status()["until"], mended.status()["stopped_at"]) == (100, 100)
    assert_same_bits(mended.read(), CASE.expected(decaying(), sent, 100))


def check_that_reports_are_in_doubt(sim, doubt):
    for read in sim.statistics, lambda: sim.probes["mast"]:
        with pytest.warns(stratus.DoubtfulCommitWarning):
            assert doubt["reason"] in read().attrs["stratus_doubt"]
    with pytest.warns(stratus.DoubtfulCommitWarning):
        sim.diagnostics(CASE.batch(0), on="analysis")
    with warnings.catch_warnings(action="error", category=stratus.DoubtfulCommitWarning):
        assert "stratus_doubt" not in sim.statistics(0, doubt["first"]).attrs
        sim.diagnostics("first")


def check_the_header_of_a_doubt(client):
    status = client.send("GET", path := "/v1/simulations/forecast").json
    commits = status["doubt"]["first"] - 1, status["committed"]
    for route in "/iterations/{}/cells?high=1,1,1", "/history?from_iteration={}&commits=1":
        answers = [client.send("GET", path + route.format(it)) for it in commits]
        found = [(it.status, "Stratus-Doubt" in it.headers) for it in answers]
        assert found == [(200, False), (200, True)], route


def test_a_simulation_that_verifies_all_commits_nothing_wrong(cluster):
    sim, sent, wrong = start(cluster, verify="all")
    spoil_the_compiled_model(wrong)
    assert_same_bits(sim.run(30), CASE.expected(decaying(), sent, 30))
    assert (faulty(cluster), sim.status()["doubt"]) == ([wrong.id], None)
    assert cluster.simulation("forecast", decaying()).status()["verify"] == "all"
    with pytest.raises(stratus.ConflictError, match="verify"):
        cluster.simulation("forecast", decaying(), verify="sample")
