"""An old simulation is restored from its index, with all its history."""

import logging
import re
import shutil

import pytest
from werkzeug import Response

from archive.forecast import GAUGES, Forecast, facts, rows
from archive.gateway import error
from archive.s3 import upload
from archive.test_restore import flip, local_cluster
from cluster.cases import eventually

CYCLES = 100
UNTIL = 50 * CYCLES


def age(sims, cycles, observe):
    """Makes a stretch of each cycle."""
    for cycle in cycles:
        observe(f"scan-{cycle}", rows(cycle, count=3))
        for sim in sims:
            sim.run(50 * cycle + 50, wait=False)
        eventually(lambda k=50 * cycle + 50: all(it.status()["archived"] == k for it in sims))


@pytest.fixture(scope="module")
def original(tmp_path_factory):
    """An archive of a forecast, and of a fork that has left out a batch and gets no others."""
    folder = tmp_path_factory.mktemp("original")
    with local_cluster(2) as cluster:
        cluster.archive.set(folder)
        forecast = Forecast(cluster)
        age([forecast.sim], range(2), forecast.observe)
        forecast.sim.probe("gauges", GAUGES, fields=["t"])
        age([forecast.sim], range(2, 60), forecast.observe)
        fork = forecast.sim.fork("fork", without=["scan-3"])
        age([forecast.sim, fork], range(60, CYCLES), forecast.observe)
        eventually(lambda: len(list(folder.glob("*/*/indexes/*.json"))) >= 4)
        cluster.archive.wait()
        return folder, forecast, {"forecast": facts(forecast.sim), "fork": facts(fork)}


@pytest.fixture
def copy(original, tmp_path):
    return shutil.copytree(original[0], tmp_path / "copy")


def test_a_restore_reads_few_manifests_and_the_history_outlives_the_archive(
    original, copy, bucket, caplog
):
    _, forecast, before = original
    for state in set(copy.glob("*/*/states/*")) - set(copy.glob(f"*/*/states/*{UNTIL}-*")):
        shutil.rmtree(state)
    upload(copy, bucket)
    with local_cluster(3) as cluster, caplog.at_level(logging.INFO, "werkzeug"):
        cluster.archive.restore(bucket, take_over=True)
        read = set(re.findall(r"GET \S+/forecast-\S+/history/\S+/(\d+)\.json", caplog.text))
        assert 0 < len(read) < CYCLES / 3
        sim, (ack, table) = cluster.open("forecast"), forecast.inputs[3]
        assert sim.observe(table, id=ack.id) == ack
        assert cluster.open("fork").batch(ack.id) is None
        cluster.archive.unset()
        assert {name: facts(cluster.open(name)) for name in before} == before
        forecast.check(sim.run(UNTIL + 2), UNTIL + 2)


def test_an_earlier_commit_and_its_forks_have_nothing_of_the_later_history(original, copy):
    before = original[2]
    with local_cluster(2) as cluster:
        cluster.archive.restore(copy, at={"forecast": 2000}, without="fork", take_over=True)
        sim = cluster.open("forecast")
        assert facts(sim)[1:3] == (before["forecast"][1][:2001], before["forecast"][2][:40])
        early = sim.fork("early", 500, without=["scan-2"])
        assert [it.id for it in early.batches()] == [f"scan-{n}" for n in range(10) if n != 2]
        assert early.observe(rows(999), id="scan-20").first_iteration == 501
        # The fork's temporary copy still exists.
        cluster.archive.prune(3600)
        age([sim], range(40, 66), lambda id, _: sim.observe(rows(999), id=id))
        cluster.archive.wait()
        after = {it: facts(cluster.open(it)) for it in ("forecast", "early")}
        assert [ack.rows for ack in sim.batches()] == [3] * 40 + [40] * 26
    with local_cluster(2) as cluster:
        assert {
            it: facts(cluster.open(it)) for it in cluster.archive.restore(copy, take_over=True)
        } == after


def test_old_indexes_are_pruned_and_damaged_ones_are_named_or_passed_over(original, copy):
    before = original[2]
    segments = set(copy.glob("*/*/segments/*"))
    with local_cluster(2) as cluster:
        cluster.archive.restore(copy, take_over=True)
        cluster.archive.prune(0)
        assert len(list(copy.glob("*/forecast-*/indexes/*.json"))) == 2
        assert segments - set(copy.glob("*/*/segments/*"))
        assert not cluster.archive.verify().problems
        for page in copy.glob("*/*/segments/*/*0"):
            flip(page)
        damaged = {it: it.read_bytes() for it in copy.glob("*/*/segments/*/*0")}
        assert "/segments/" in cluster.archive.verify().problems[0]
    # Some have been mended.
    for page, contents in damaged.items():
        page.write_bytes(contents)
    for page in copy.glob("*/fork-*/segments/*/*.copy"):
        flip(page)
    with local_cluster(2) as cluster:
        assert {
            it: facts(cluster.open(it)) for it in cluster.archive.restore(copy, take_over=True)
        } == before


@pytest.mark.parametrize("ending", ["json", "json.copy"])
def test_an_index_whose_writer_stopped_between_its_copies_is_no_damage(copy, ending):
    (lacking := max(copy.glob(f"*/forecast-*/indexes/*.{ending}"))).unlink()
    for may_write in False, True:
        with local_cluster(2) as cluster:
            cluster.archive.restore(
                copy, without="fork", read_only=not may_write, take_over=may_write
            )
            assert not cluster.archive.verify().problems
            assert lacking.exists() == may_write


def test_a_restore_has_copied_its_index_or_else_uses_the_manifests(original, copy, bucket, gateway):
    upload(copy, bucket)
    with local_cluster(2) as cluster:

        def lose_pages(call):
            is_page = call.is_a("GET", "/forecast-") and call.is_a("GET", "/segments/")
            begun = is_page and [it["name"] for it in cluster.archive.status()["simulations"]]
            return Response(status=404) if begun and "forecast" in begun else None

        gateway.rule = lose_pages
        names = cluster.archive.restore(bucket, take_over=True)
        gateway.rule = lambda _: error(503)
        assert {it: facts(cluster.open(it)) for it in names} == original[2]
        assert cluster.open("fork").observe(rows(0), id="new").first_iteration == UNTIL + 1
