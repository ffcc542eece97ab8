"""A refusal, an outage or a lost reply says nothing about a file. Damage is named and mended."""

import os
import shutil
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest
import xarray as xr
from werkzeug import Response

import stratus
from archive import s3
from archive.forecast import CYCLE, Forecast
from archive.gateway import error
from archive.test_restore import flip, local_cluster, second_copy
from cluster.cases import eventually


def test_a_refused_catalog_does_not_lose_a_simulation_that_a_restore_left_out(bucket, gateway):
    with local_cluster(2) as cluster:
        cluster.archive.set(bucket)
        Forecast(cluster)
        cluster.archive.wait()
    with local_cluster(2) as cluster:

        def refuse(call):
            is_due = (
                call.is_a("GET", "/catalogs/") and cluster.archive.status()["mode"] == "writing"
            )
            return error(403) if is_due else None

        gateway.rule = refuse
        with pytest.raises(stratus.InvalidError, match="refuses"):
            cluster.archive.restore(bucket, without="forecast", take_over=True)
        gateway.rule = None
        assert cluster.archive.restore(bucket, without="forecast", take_over=True) == {}
        assert cluster.archive.undelete("forecast") == 0


def test_a_refused_listing_is_no_outage(bucket, gateway):
    gateway.rule = lambda call: error(403) if "list-type" in call.request.args else None
    with local_cluster(2) as cluster, pytest.raises(stratus.InvalidError, match="refuses"):
        cluster.archive.set(bucket)


def test_a_refused_manifest_does_not_make_a_commit_look_expired(bucket, gateway):
    with local_cluster(2) as cluster:
        cluster.archive.set(bucket)
        forecast = Forecast(cluster)
        for until in 50, 100, 150:
            forecast.sim.run(until)
            eventually(lambda k=until: forecast.sim.status()["oldest"] == k)
        gateway.once("GET", "/history/", lambda _: error(403))
        with pytest.raises(stratus.InvalidError, match="refuses"):
            forecast.sim.read(140)
        forecast.check(forecast.sim.read(140), 140)


@pytest.mark.parametrize("fault", ["lost reply", "conflict"])
def test_the_owners_record_is_whole_after_a_fault_of_its_write(bucket, gateway, fault):
    def act(call):
        return error(409) if fault == "conflict" else gateway.deliver(call) and error(503)

    calls = gateway.once("PUT", "/owners/", act)
    with local_cluster(2) as cluster:
        cluster.archive.set(bucket)
        cluster.archive.wait()
        assert (len(calls), cluster.archive.verify().problems) == (1, [])


def test_prune_gives_up_nothing_if_deleting_is_forbidden_and_ignores_folders_keys(bucket, gateway):
    denial = "<Error><Key>a</Key><Code>AccessDenied</Code><Message>No</Message></Error>"

    def deny(call):
        if call.is_deletion:
            key = call.body.decode().partition("<Key>")[2].partition("<")[0]
            return Response(f"<DeleteResult>{denial.replace('>a<', f'>{key}<')}</DeleteResult>")
        return None

    with local_cluster(2) as cluster:
        cluster.archive.set(bucket)
        sim = Forecast(cluster).sim
        cluster.archive.wait()
        sim.delete()
        cluster.archive.wait()
        (deleted,), gateway.rule = cluster.archive.deleted(), deny
        with pytest.raises(stratus.InvalidError, match="refuses"):
            cluster.archive.prune(0)
        assert len(cluster.archive.deleted()) == 1
        gateway.rule, client = None, s3.client(os.environ["AWS_ENDPOINT"])
        name, prefix = bucket.removeprefix("s3://").split("/", 1)
        for number in range(1000):
            client.put_object(
                Bucket=name, Key=f"{prefix}/simulations/{deleted['folder']}/{number}/"
            )
        cluster.archive.prune(0)
        assert not any(it for key, it in gateway.files(bucket).items() if "forecast" in key)


def test_a_commit_is_not_reported_before_a_catalog_leads_to_its_manifest(bucket, gateway, tmp_path):
    with local_cluster(2, dir=tmp_path / "old") as cluster:
        cluster.archive.set(bucket)
        sim = Forecast(cluster).sim
        cluster.archive.wait()
        gateway.rule = lambda call: error(403) if call.is_a("PUT", "/history/") else None
        sim.run(5)
        eventually(lambda: cluster.archive.status()["error"])
    with local_cluster(2, dir=tmp_path / "old") as cluster:
        eventually(lambda: b'"catalog":[1,' in gateway.files(bucket)["stratus-archive.json"])
        refused = []
        gateway.rule = lambda it: (
            it.is_a("PUT", "/catalogs/") and (refused.append(it) or error(403))
        )
        eventually(lambda: refused)
        reported = cluster.open("forecast").status()["archived"]
    gateway.rule = None
    with local_cluster(2) as cluster:
        assert cluster.archive.restore(bucket, take_over=True)["forecast"] >= reported


def test_verify_writes_again_what_the_cluster_still_holds(folder):
    with local_cluster(2) as cluster:
        cluster.archive.set(folder, state_every=100)
        (forecast := Forecast(cluster, retention=None)).cycles(range(2))
        cluster.archive.wait()
        patterns = "batches/*.parquet", "states/*/t/c/0/0/0", "assignments/*/t/c/0/0/0", "*.json"
        damaged = [min(folder.glob(f"*/*/{it}")) for it in patterns]
        damaged += [*map(second_copy, damaged[:3])]
        for path in damaged:
            flip(path)
        (document := min(folder.glob("*/*/states/*/ice/zarr.json"))).unlink()
        problems = cluster.archive.verify().problems
        assert all(any(f"{path} " in it for it in problems) for path in [*damaged, document])
        assert [it.endswith("written again") for it in problems] == [True] * 8
        assert not cluster.archive.verify().problems
    forecast.check(xr.open_zarr(document.parents[1], consolidated=False), 0)
    with local_cluster(2) as cluster:
        assert cluster.archive.restore(folder, take_over=True) == {"forecast": 2 * CYCLE}


def test_a_half_written_manifest_and_a_late_marker_are_no_damage(folder):
    with local_cluster(2) as cluster:
        cluster.archive.set(folder)
        sim = Forecast(cluster).sim
        cluster.archive.wait()
        sim.run(50)
        cluster.archive.wait()
    max(folder.glob("*/*/history/*/0*.json")).unlink()
    late = (marker := folder / "stratus-archive.json").read_bytes()
    with local_cluster(2) as cluster:
        cluster.archive.restore(folder, take_over=True)
        cluster.archive.prune(0)
        cluster.archive.wait()
        marker.with_name("late").write_bytes(late)
        marker.with_name("late").replace(marker)
        assert not cluster.archive.verify().problems


def test_prune_removes_the_drafts_of_interrupted_writes(folder):
    with local_cluster(2) as cluster:
        cluster.archive.set(folder)
        for name in "kept", "deleted":
            Forecast(cluster, name).cycles([0])
        cluster.archive.wait()
        cluster.open("deleted").delete()
        cluster.archive.wait()
        for pattern in "kept-*/batches/*.parquet", "deleted-*/states/*/t/c/0/0/0":
            shutil.copy2(path := min(folder.glob(f"*/{pattern}")), f"{path}#1")
        cluster.archive.prune(0)
        assert (list(folder.rglob("*#1")), list(folder.glob("*/deleted-*"))) == ([], [])


def test_a_folder_that_hangs_takes_few_of_a_nodes_threads(folder):
    with local_cluster(2) as cluster:
        cluster.archive.set(folder)
        forecast = Forecast(cluster)
        cluster.archive.wait()
        nodes = [psutil.Process(node.pid) for node in cluster.nodes]
        before = sum(node.num_threads() for node in nodes)
        # Opening a pipe never ends, like a call on a hard mount whose server is away.
        (folder / "stratus-archive.json").unlink()
        os.mkfifo(folder / "stratus-archive.json")
        impatient = stratus.connect(cluster.dir)
        impatient._transport.timeout_s = 1
        with ThreadPoolExecutor(100) as pool:
            attempts = [pool.submit(impatient.archive.deleted) for _ in range(300)]
        assert all(it.exception() for it in attempts)
        assert sum(node.num_threads() for node in nodes) < before + 200
        forecast.cycles([0])
        for node in cluster.nodes:
            node.kill()
