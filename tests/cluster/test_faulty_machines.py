"""One machine's memory or processor is faulty."""

import platform
import struct
import warnings
from types import SimpleNamespace

import numpy as np
import pytest
import xarray as xr
from click.testing import CliRunner

import stratus
from audit import hardware
from cluster.cases import Case, assert_same_bits, eventually, observe
from http_api.client import Client
from stratus import cli
from stratus.service.doubts import note_doubts
from stratus.status import render

CASE = Case((8, 60, 80))
#: A number that is nowhere in a node's memory but in the model.
DECAY = 0.9871234567891234
#: The first iteration that uses it. The sample of a run's first iteration comes too early.
FIRST_WRONG = 15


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
    def aggregate(cell, total, state):
        cell.t = cell.t * (DECAY if state.iteration >= FIRST_WRONG else 0.5) + total.t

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
    assert doubt["first"] <= FIRST_WRONG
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

    assert f"The first was {FIRST_WRONG}." in command(cluster, "go-on", "forecast", "mended")
    doubt = sim.status()["doubt"]
    assert doubt["first"] == FIRST_WRONG
    assert {it["name"] for it in cluster.simulations()} == {"forecast", "mended"}
    assert "stratus_doubt" not in sim.read(doubt["first"] - 1).attrs
    check_that_reports_are_in_doubt(sim, doubt)
    check_the_header_of_a_doubt(Client(cluster.url, cluster.token))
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


@pytest.mark.filterwarnings("ignore::stratus.DoubtfulCommitWarning")
def test_go_on_mends_a_sound_fork_and_refuses_one_that_begins_with_wrong_cells(cluster):
    sim, sent, wrong = start(cluster)
    sim.fork("sound", 13)
    spoil_the_compiled_model(wrong)
    sim.run(17)
    spoilt = sim.fork("spoilt", 17)
    with pytest.raises(stratus.ModelError, match="has computed wrong"):
        sim.run(100)
    assert "All the commits of sound were right" in command(cluster, "go-on", "sound", "mended")
    assert cluster.open("sound").status()["doubt"] is None
    assert_same_bits(cluster.open("mended").run(20), CASE.expected(decaying(), sent, 20))
    with pytest.raises(stratus.ConflictError, match="keeps no earlier commit"):
        spoilt.go_on("refused")
    assert spoilt.status()["doubt"]["first"] == 17


def test_a_named_node_computes_no_product_and_no_diagnostics(cluster):
    sim, _, wrong = start(cluster, reports=True, verify="all")
    sim.tag("analysis", 13)
    spoil_the_compiled_model(wrong)
    sim.run(30)
    assert faulty(cluster) == [wrong.id]
    top = sim.derive("analysis", top=stratus.field("t").max("z"))["top"]
    assert (top == sim.read(13)["t"].max("z")).all()

    def tiles():
        return {
            it["id"]: it["counters"].get("product_tiles", 0) for it in cluster.status()["nodes"]
        }

    eventually(lambda: sum(tiles().values()))
    assert tiles()[wrong.id] == 0
    answer = Client(wrong.url, cluster.token).send(
        "GET", "/v1/simulations/forecast/batches/first/diagnostics"
    )
    assert answer.status == 503
    assert len(sim.diagnostics("first"))


def test_a_wrong_statistic_is_found_by_a_sample(cluster):
    model = stratus.Model(state={"t": "f4"}, statistics={"heat": stratus.Sum(2**-10)})

    @model.aggregate
    def aggregate(cell, total, state, emit):
        emit.statistics(heat=DECAY * cell.t)

    (sim := cluster.simulation("forecast", model, CASE.initial)).run(13)
    wrong = next(it for it in cluster.nodes if it.id == sim.blocks()[0]["node"])
    spoil_the_compiled_model(wrong)
    with pytest.raises(stratus.ModelError, match=f"on {wrong.machine} has computed wrong"):
        sim.run(30)


def test_a_step_that_fails_on_one_machine_gets_that_machine_named(cluster):
    sim, sent, wrong = start(cluster, verify="all")
    # This bit is in the exponent, so the step overflows.
    assert hardware.flip(wrong.pid, struct.pack("<d", DECAY), byte=7)
    assert_same_bits(sim.run(30), CASE.expected(decaying(), sent, 30))
    assert faulty(cluster) == [wrong.id]


@pytest.mark.filterwarnings("ignore::stratus.DoubtfulCommitWarning")
def test_the_archive_keeps_a_doubt_and_what_may_yet_come_into_doubt(cluster, tmp_path):
    (tmp_path / "archive").mkdir()
    cluster.archive.set(tmp_path / "archive")
    sim, _, wrong = start(cluster)
    deleted = sim.fork("deleted", 13)
    cluster.archive.wait()
    deleted.delete()
    spoil_the_compiled_model(wrong)
    with pytest.raises(stratus.ModelError, match="has computed wrong"):
        sim.run(100)
    cluster.archive.wait()
    cluster.archive.undelete("deleted")
    assert wrong.machine in cluster.open("deleted").status()["doubt"]["reason"]
    cluster.archive.wait()
    with stratus.LocalCluster(2, threads=1) as other:
        other.archive.restore(tmp_path / "archive", at={"forecast": 14}, read_only=True)
        doubts = [other.open(name).status()["doubt"] for name in ("forecast", "deleted")]
    assert [it["first"] for it in doubts] == [sim.status()["doubt"]["first"], 13]


@pytest.mark.filterwarnings("ignore::stratus.DoubtfulCommitWarning")
def test_the_folder_of_analyses_has_a_note_while_they_are_in_doubt(cluster, tmp_path):
    sim, _, wrong = start(cluster)
    spoil_the_compiled_model(wrong)
    with pytest.raises(stratus.ModelError, match="has computed wrong"):
        sim.run(100)
    settings = SimpleNamespace(export=tmp_path, products_to=None)
    note = tmp_path / "forecast-in-doubt.txt"
    note_doubts(sim, SimpleNamespace(former=list), settings)
    assert f"from iteration 1 on may be wrong: node {wrong.id} on" in note.read_text()
    journal = SimpleNamespace(former=lambda: [(sim.name, sim.identity)])
    note_doubts(sim.go_on("mended"), journal, settings)
    assert f"from iteration {FIRST_WRONG} on" in note.read_text()
    assert list(tmp_path.glob("*.txt")) == [note]


@pytest.mark.filterwarnings("ignore::stratus.DoubtfulCommitWarning")
def test_a_fork_of_an_expired_commit_has_its_doubt(cluster, tmp_path):
    cluster.archive.set(tmp_path)
    sim, _, wrong = start(cluster, retention=20)
    spoil_the_compiled_model(wrong)
    with pytest.raises(stratus.ModelError, match="has computed wrong"):
        sim.run(100)
    sim.clear_failure()
    sim.run(130)
    cluster.archive.wait()
    sim.run(131)
    eventually(lambda: sim.status()["oldest"] > 55)
    assert sim.fork("study", 55).status()["doubt"]["first"] == 55


def check_that_reports_are_in_doubt(sim, doubt):
    for read in sim.statistics, lambda: sim.probes["mast"]:
        with pytest.warns(stratus.DoubtfulCommitWarning):
            assert doubt["reason"] in read().attrs["stratus_doubt"]
    with pytest.warns(stratus.DoubtfulCommitWarning):
        sim.history()
    with pytest.warns(stratus.DoubtfulCommitWarning):
        sim.diagnostics(CASE.batch(0), on="analysis")
    with warnings.catch_warnings(action="error", category=stratus.DoubtfulCommitWarning):
        assert "stratus_doubt" not in sim.statistics(0, doubt["first"]).attrs
        sim.diagnostics("first")
        sim.history(0, doubt["first"])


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
