"""Who may write an archive, what it keeps, and what a restore brings back."""

import shutil
import ssl
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import trustme

import stratus
from archive.forecast import CYCLE, Forecast, facts, rows
from archive.gateway import serving
from archive.s3 import new_bucket
from archive.test_restore import flip, local_cluster
from cluster.cases import eventually
from stratus.client.transport import Request


@pytest.fixture(scope="module")
def original(tmp_path_factory):
    """An archive of six cycles with a tag, its forecast, and that forecast's facts."""
    folder = tmp_path_factory.mktemp("original")
    with local_cluster(2) as cluster:
        cluster.archive.set(folder)
        Forecast(cluster, "trial").sim.delete()
        forecast = Forecast(cluster)
        forecast.cycles([0])
        forecast.sim.tag("tornado", 30)
        for cycles in range(1, 3), range(3, 6):
            forecast.cycles(cycles)
            cluster.archive.wait()
        return folder, forecast, facts(forecast.sim)


@pytest.fixture
def copy(original, tmp_path):
    return shutil.copytree(original[0], tmp_path / "copy")


@pytest.mark.parametrize("kind", ["folder", "bucket"])
def test_only_one_of_two_clusters_gets_an_empty_archive(kind, request):
    location = request.getfixturevalue(kind)
    with local_cluster(2) as east, local_cluster(2) as west, ThreadPoolExecutor() as pool:
        attempts = [pool.submit(it.archive.set, location) for it in (east, west)]
        assert {type(it.exception()) for it in attempts} == {type(None), stratus.ConflictError}


def test_a_replaced_cluster_never_writes_again_and_says_so(folder, tmp_path):
    with local_cluster(2, dir=tmp_path / "old") as old:
        old.archive.set(folder)
        Forecast(old).cycles([0])
        old.archive.wait()
    with local_cluster(2) as new:
        new.archive.restore(folder, take_over=True)
        new.archive.wait()
    files = {it: it.stat().st_mtime_ns for it in folder.rglob("*")}
    with local_cluster(2, dir=tmp_path / "old") as old:
        old.open("forecast").run(60)
        with pytest.raises(stratus.ConflictError, match="another cluster has taken"):
            old.archive.wait()
        with pytest.raises(stratus.ConflictError, match="not this cluster's"):
            old.archive.set(folder, take_over=True)
        with pytest.raises(stratus.ConflictError, match="start a new one"):
            old.archive.restore(folder, take_over=True)
    assert {it: it.stat().st_mtime_ns for it in folder.rglob("*")} == files


@pytest.mark.parametrize("is_asked", [True, False])
def test_an_idle_cluster_notices_that_its_archive_has_been_taken(folder, is_asked):
    with local_cluster(2) as old, local_cluster(2) as new:
        old.archive.set(folder)
        old.archive.wait()
        new.archive.restore(folder, take_over=True)
        if is_asked:
            assert old.archive.status()["mode"] == "replaced"
        eventually(lambda: b"archive_lost 1" in old._transport.send(Request("GET", "/metrics"))[1])


def test_a_restore_keeps_ids_and_tags_and_gets_past_damage(original, copy):
    _, forecast, before = original
    damaged = [*sorted(copy.glob("*/forecast-*/states/*/t/c/0/0/0"))[-2:], *copy.glob("*.json")]
    damaged += [max(copy.glob(it)) for it in ("catalogs/*.json", "*/forecast-*/history/*/0*.json")]
    for path in damaged:
        flip(path)
    with local_cluster(2) as cluster:
        # Its id must not lead the forecast's handles here, nor keep the forecast from having it.
        for _ in range(forecast.sim.id):
            Forecast(cluster, "smoke-test").sim.delete()
        assert cluster.archive.restore(copy, read_only=True) == {"forecast": 6 * CYCLE}
        sim = cluster.open("forecast")
        assert (sim.id, facts(sim)) == (forecast.sim.id, before)
        assert f"/~{sim.id}/" in sim.url()
        assert sim.fork("new").id > 2**32
        forecast.check(sim.read(160), 160)
        problems = cluster.archive.verify().problems
        assert len(problems) == len(damaged)
        assert all(any(f"{path} " in it for it in problems) for path in damaged)
        with pytest.raises(stratus.ConflictError, match="tornado"):
            cluster.archive.unset()


def test_a_restore_of_an_earlier_commit_begins_another_history(original, copy):
    forecast = original[1]
    with local_cluster(2) as cluster:
        with pytest.raises(stratus.NotFoundError, match="forcast"):
            cluster.archive.restore(copy, at={"forcast": 70}, take_over=True)
        assert cluster.archive.restore(copy, at={"forecast": 70}, take_over=True) == {
            "forecast": 70
        }
        sim = cluster.open("forecast")
        inputs = [it for it in forecast.inputs if sim.batch(it[0].id)]
        inputs.append((sim.observe(rows(99), id="scan-2-0"), rows(99)))
        forecast.check(sim.run(120), 120, inputs)
        cluster.archive.wait()
        before = facts(sim)
    with local_cluster(2) as cluster:
        assert cluster.archive.restore(copy, take_over=True) == {"forecast": 120}
        sim = cluster.open("forecast")
        assert facts(sim) == before
        forecast.check(sim.read(80), 80, inputs)


def test_what_was_deleted_comes_back_until_it_is_pruned(original, copy):
    _, forecast, before = original
    with local_cluster(2) as cluster:
        (archive := cluster.archive).restore(copy)
        (sim := cluster.open("forecast")).delete()
        archive.wait()
        archive.prune(3600)
        assert archive.undelete("forecast") == 6 * CYCLE
        assert facts(sim) == before
        sim.run(220)
        archive.wait()
        sim.delete()
        archive.wait()
        assert archive.undelete("forecast", name="again", at=215) == 215
        forecast.check(cluster.open("again").read(), 215)
        archive.wait()
        sim.delete()
        archive.wait()
        archive.prune(0)
        assert (archive.deleted(), list(copy.glob("simulations/forecast-*"))) == ([], [])


def test_pruning_spares_the_tags_and_the_last_two_states(original, copy):
    _, forecast, before = original
    batches = len(list(copy.glob("*/*/batches/*")))
    with local_cluster(2) as cluster:
        cluster.archive.restore(copy, take_over=True)
        cluster.archive.prune(0)
        for retention in None, 0:
            cluster.open("forecast").set_retention(retention)
            assert not cluster.archive.verify().problems
        cluster.archive.wait()
    states = sorted(copy.glob("*/forecast-*/states/*"))
    assert [int(it.name[:10]) for it in states] == [0, 150, 200]
    assert len(list(copy.glob("*/*/batches/*"))) < batches
    flip(states[-1] / "t/c/0/0/0")
    with local_cluster(2) as cluster:
        cluster.archive.restore(copy, take_over=True)
        sim = cluster.open("forecast")
        assert facts(sim) == before
        forecast.check(sim.read("tornado"), 30)
        forecast.check(sim.read(150), 150)
        with pytest.raises(stratus.ExpiredError):
            sim.read(149)


def test_the_keys_of_a_profile_are_renewed_before_they_expire(bucket, monkeypatch, tmp_path):
    keys = '"Version": 1, "AccessKeyId": "a", "SecretAccessKey": "b", "Expiration": "%FT%TZ"'
    (tmp_path / "keys").write_text(f"date -u -d '2 sec' '+{{{keys}}}'")
    (tmp_path / "config").write_text(f"[profile lab]\ncredential_process = sh {tmp_path}/keys\n")
    monkeypatch.delenv("AWS_ACCESS_KEY_ID")
    monkeypatch.delenv("AWS_SECRET_ACCESS_KEY")
    monkeypatch.setenv("AWS_CONFIG_FILE", str(tmp_path / "config"))
    monkeypatch.setenv("AWS_PROFILE", "lab")
    with local_cluster(2) as cluster:
        cluster.archive.set(bucket)
        cluster.archive.wait()
        (tmp_path / "keys").rename(tmp_path / "away")
        time.sleep(2)
        cluster.create_token("ada")
        assert "AWS profile" in eventually(lambda: cluster.archive.status()["error"])
        (tmp_path / "away").rename(tmp_path / "keys")
        cluster.archive.wait()


def test_a_dataset_of_a_commit_that_a_restore_lost_never_gives_other_cells(folder, tmp_path):
    with local_cluster(2, dir=(home := tmp_path / "cluster")) as old:
        old.archive.set(folder)
        forecast = Forecast(stratus.connect(home), retention=100)
        old.archive.wait()
        old.archive.unset()
        forecast.cycles([0])
        kept, lost = forecast.sim.read(0), [forecast.sim.read(), forecast.sim.run(CYCLE)]
    shutil.rmtree(home / "nodes")
    (home / "nodes.json").unlink()

    def same_address(node):
        node.http_port = old.nodes[node.index].http_port

    with local_cluster(2, dir=home, configure=same_address) as new:
        new.archive.restore(folder, take_over=True)
        forecast.sim.run(CYCLE)
        forecast.check(kept, 0)
        for dataset in lost:
            with pytest.raises(stratus.ExpiredError, match="other inputs"):
                dataset.load()


def test_a_running_cluster_keeps_its_archive_unless_a_restore_is_told_to_take_it(bucket, gateway):
    with local_cluster(2) as live, local_cluster(2) as spare:
        live.archive.set(bucket)
        sim = Forecast(live).sim
        live.archive.wait()
        before = {it for it in gateway.files(bucket) if "question" not in it}
        with pytest.raises(stratus.ConflictError, match=r"is running.*--read-only.*--take-over"):
            spare.archive.restore(bucket)
        with pytest.raises(stratus.InvalidError, match="not both"):
            spare.archive.restore(bucket, read_only=True, take_over=True)
        assert {it for it in gateway.files(bucket) if "question" not in it} == before
        assert spare.archive.status()["location"] is None
        sim.run(3)
        live.archive.wait()
        assert spare.archive.restore(bucket, take_over=True) == {"forecast": 3}
        assert live.archive.status()["mode"] == "replaced"


@pytest.mark.parametrize("setting", ["variable", "profile", "none", "missing"])
def test_a_servers_private_authority_is_trusted_or_named(gateway, monkeypatch, tmp_path, setting):
    authority, context = trustme.CA(), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    authority.issue_cert("127.0.0.1").configure_cert(context)
    authority.cert_pem.write_to_path(bundle := tmp_path / "ca.pem")
    (config := tmp_path / "config").write_text(f"[default]\nca_bundle = {bundle}\n")
    variables = {
        "variable": {"AWS_CA_BUNDLE": bundle},
        "profile": {"AWS_CONFIG_FILE": config},
        "missing": {"AWS_CA_BUNDLE": tmp_path / "absent.pem"},
    }
    with serving(gateway) as plain, serving(gateway, context) as private:
        bucket = new_bucket(plain, monkeypatch)
        for name, value in (variables.get(setting, {}) | {"AWS_ENDPOINT": private}).items():
            monkeypatch.setenv(name, str(value))
        with local_cluster(2) as cluster:
            if why := {"none": "certificate.*AWS_CA_BUNDLE", "missing": "absent.pem"}.get(setting):
                with pytest.raises(stratus.InvalidError, match=why):
                    cluster.archive.set(bucket)
            else:
                cluster.archive.set(bucket)
                cluster.archive.wait()
