"""What `stratus cycle` does with each file, also while it is killed at random."""

import contextlib
import gzip
import itertools
import os
import random
import shutil
import time
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pandas as pd
import psutil
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import stratus
from client import radar_files
from client.test_radar_folds import DBZ, along, folded
from cluster.cases import assert_same_bits, eventually, nudging
from service.running import CASE, ITERATIONS, JOB, Service, bad_file, check
from stratus.service.faults import NotNowError
from stratus.service.reading import Readers, UnreadableError
from stratus.service.settings import Settings
from stratus.service.site import opened

RADAR_JOB = f"""
import numpy as np
import stratus
from stratus.client import batches

batches.MAX_ROWS, batches.rows_for_any_node = 100, lambda _: 100
grid = stratus.Grid.around(*{radar_files.SITE[:2]}, shape=(4, 40, 40), spacing=1000)
model = stratus.Model(dict(n="f8"), dict(dbz="f4"), dict(n=stratus.Sum(1)), reach=0, lifetime=1)
initial = dict(n=np.zeros(grid.shape))

@model.trigger
def trigger(obs, state, emit):
    for cell in stratus.nearby(obs):
        emit(*cell, n=1.0)

@model.aggregate
def aggregate(cell, total):
    cell.n += total.n
"""
KINDS_JOB = """
import numpy as np
from stratus.models import Kind, letkf
model = letkf(3, fields=["T"], kinds={"T": Kind("T", radius=2, vertical_radius=2)})
initial = {"T": np.random.default_rng(0).normal(280, 1, (2, 8, 8, 3))}
"""


def parquet(columns):
    pq.write_table(pa.table(columns), sink := pa.BufferOutputStream())
    return sink.getvalue().to_pybytes()


def deliver_through_faults(service, cluster, seed):
    """Delivers files, and kills the service and nodes, until the service ends by itself.

    Every second life is counted from its first line in the log. Otherwise a busy machine would kill
    it before it had started, every time.
    """
    rng, good, bad = random.Random(seed), {}, set()
    for life in itertools.count():
        with service:
            if life % 2:
                service.await_a_line()
            for _ in range(rng.randrange(10, 80)):
                name = f"scan-{(number := len(good) + len(bad)):05d}.parquet"
                if rng.random() < 0.2:
                    bad.add(name)
                    service.deliver(name, bad_file(number))
                else:
                    good[name] = CASE.batch(number, 20)
                    service.deliver(name, good[name])
                if rng.random() < 0.03:
                    (node := rng.choice(cluster.nodes)).kill()
                    node.start()
                time.sleep(0.1)
                if (status := service.process.poll()) is not None:
                    assert status == 0, service.log.read_text()
                    return good, bad


@pytest.mark.parametrize("cycles", [12, pytest.param(100, marks=pytest.mark.soak)])
def test_nothing_is_skipped_or_repeated_through_kills_and_bad_files(tmp_path, cycles):
    print("seed", seed := random.randrange(10**6))
    until = cycles * ITERATIONS
    with stratus.LocalCluster(3, threads=1) as cluster:
        service = Service(cluster, tmp_path, "forecast", "--every", "1s", "--until", until)
        good, bad = deliver_through_faults(service, cluster, seed)
        sim = cluster.open("forecast")
        acks, waiting = list(sim.batches()), service.names(".")

        assert sim.committed == until
        assert sorted(ack.id for ack in acks) == sorted(good.keys() - waiting)
        assert service.names("taken") == good.keys() - waiting
        assert service.names("rejected") == bad - waiting != set()
        assert all(ack.first_iteration % ITERATIONS == 1 for ack in acks)
        batches = [(ack.first_iteration, good[ack.id]) for ack in acks]
        expected = stratus.reference(nudging(), CASE.initial, batches, until)
        assert_same_bits(sim.read(), expected)
    exported = [analysis.stratus_digest for analysis in service.analyses()]
    assert exported == expected.attrs["digests"][-until:][ITERATIONS - 1 :: ITERATIONS]


def test_a_file_that_is_set_aside_is_named_with_its_reason(cluster, name, tmp_path):
    with Service(cluster, tmp_path, name, "--every", "3650d") as service:
        for contents in CASE.batch(0), CASE.batch(0), CASE.batch(1), bad_file(1):
            service.deliver("radar-17.parquet", contents)
            service.await_file("radar-17.parquet")
    assert [ack.id for ack in cluster.open(name).batches()] == ["radar-17.parquet"]
    assert "radar-17.parquet is set aside" in service.log.read_text()
    assert "other" in (service.inbox / "rejected/radar-17.parquet.reason").read_text()
    assert "not finite" in (service.inbox / "rejected/radar-17.parquet.2.reason").read_text()


@pytest.mark.parametrize("is_renamed", [False, True])
def test_no_file_stops_the_service(cluster, name, tmp_path, is_renamed):
    sound = parquet(CASE.batch(0) | {"spare": np.zeros(400)})
    text = pd.DataFrame(CASE.batch(0)).to_csv().encode()
    files = {
        os.fsdecode(b"caf\xe9.parquet"): sound,
        "n" * 255: sound[:-9],
        "damaged.parquet": sound.replace(b"spare", b"sp\xadre"),
        "page.parquet": sound[:4] + bytes(40) + sound[44:],
        "line\nbreak.parquet": sound,
        "empty": b"",
    }
    service = Service(cluster, tmp_path, name, "--every", "3650d", *["--renamed"] * is_renamed)
    good, half = {"s" * 255: sound}, {"half.csv.gz": gzip.compress(text)[:-200]}
    texts = {"whole.csv": text, "whole.txt": text, "whole.csv.gz": gzip.compress(text)}
    waiting = {} if is_renamed else texts | half
    if is_renamed:
        files, good = files | half, good | texts
    for file, contents in (files | good | waiting).items():
        (service.inbox / file).write_bytes(contents)
    with service:
        for file in files | good:
            service.await_file(file)
        eventually(lambda: all(f"{it!a} stays" in service.log.read_text() for it in waiting))
        assert service.process.poll() is None
    assert len(list(service.inbox.glob("rejected/*.reason"))) == len(files)
    assert {it.id: it.rows for it in cluster.open(name).batches()} == dict.fromkeys(good, 400)


def test_a_file_whose_writer_pauses_counts_once_it_is_whole(cluster, name, tmp_path):
    contents = parquet(CASE.batch(0))
    service = Service(cluster, tmp_path, name, "--every", "3650d", "--settle", "1s")
    with service, (service.inbox / "slow.parquet").open("wb", buffering=0) as file:
        file.write(contents[:999])
        eventually(lambda: "still be being written" in service.log.read_text())
        file.write(contents[999:])
        service.await_file("slow.parquet")
    assert [ack.rows for ack in cluster.open(name).batches()] == [400]


@pytest.mark.parametrize("remedy", [{"is_renamed": True}, {"settle_s": 90}])
def test_a_folder_on_nfs_needs_renaming_or_a_long_settling(tmp_path, monkeypatch, remedy):
    (inbox := tmp_path / "share/scans").mkdir(parents=True)
    (link := tmp_path / "scans").symlink_to(inbox)
    mounts = {"/": "ext4", str(inbox.parent.resolve()): "nfs4"}
    table = [SimpleNamespace(mountpoint=path, fstype=kind) for path, kind in mounts.items()]
    monkeypatch.setattr(psutil, "disk_partitions", lambda **_: table)
    hasty = Settings("forecast", link, 1, 1, 1)
    with pytest.raises(stratus.InvalidError, match=r"on nfs4.*--renamed"), opened(hasty):
        pass
    assert not [*inbox.iterdir()]
    with opened(Settings("forecast", link, 1, 1, 1, **remedy)) as site:
        assert site.inbox.scan() == []


def test_a_file_that_ingest_has_divided_counts_once(cluster, name, tmp_path):
    service = Service(cluster, tmp_path, name, "--every", "3650d")
    service.deliver("long.parquet", CASE.batch(0))
    sim = cluster.simulation(name, nudging(), CASE.initial)
    acks = sim.ingest(service.inbox, batch_rows=150)
    with service:
        service.await_file("long.parquet")
    assert (service.names("taken"), len(acks), len([*sim.batches()])) == ({"long.parquet"}, 3, 3)


def test_a_file_that_is_too_large_for_a_node_counts_whole_in_one_cycle_or_not_at_all(tmp_path):
    rows = 2_000_000
    sound = CASE.batch(0, rows)
    spoiled = sound | {"t": np.append(sound["t"][1:], np.nan)}
    with stratus.LocalCluster(2, threads=1) as cluster:
        cluster.add_node(arguments=["--memory", "128MiB"])
        sim = cluster.simulation("forecast", nudging(), CASE.initial)
        service = Service(cluster, tmp_path, "forecast", "--every", "3650d")
        with service:
            service.deliver("spoiled.parquet", spoiled)
            service.await_file("spoiled.parquet")
            assert (service.names("rejected"), [*sim.batches()]) == ({"spoiled.parquet"}, [])
            service.deliver("large.parquet", sound)
            eventually(lambda: sim.batch("large.parquet"))
        assert sum(ack.rows for ack in sim.batches()) == rows
        acks = [*sim.batches()]
        # No new file is valid now, so only the journal can tell that this one has counted.
        service.command += ["--name-time", "%Y"]
        with service:
            service.await_file("large.parquet")
        assert (service.names("taken"), [*sim.batches()]) == ({"large.parquet"}, acks)
        assert (len(acks) > 2, {ack.first_iteration for ack in acks}) == (True, {1})
        pq.write_table(pa.table(sound), tmp_path / "large.parquet")
        assert sim.ingest(tmp_path / "large.parquet") == acks


def test_the_folders_of_taken_and_rejected_files_may_be_removed(cluster, name, tmp_path):
    with Service(cluster, tmp_path, name, "--every", "3650d") as service:
        for number in range(2):
            for folder, contents in ("taken", CASE.batch(number)), ("rejected", bad_file(1)):
                service.deliver(file := f"{folder}-{number}.parquet", contents)
                eventually((service.inbox / folder / file).exists)
                shutil.rmtree(service.inbox / folder)


def test_files_that_make_the_model_fail_are_set_aside(cluster, name, tmp_path):
    # One row's value is too large. The rows of the other are too large only in their sum.
    crowd = {"z": [2.0] * 400, "y": [9.0] * 400, "x": [9.0] * 400, "t": [1e10] * 400}
    files = {"a": CASE.batch(0), "b": CASE.batch(1) | {"t": np.full(400, 1e30)}, "c": crowd}
    files = {f"{id}.parquet": it for id, it in (files | {"d": CASE.batch(2)}).items()}
    service = Service(cluster, tmp_path, name, "--every", "1s", "--deadline", "5min")
    for file, contents in files.items():
        service.deliver(file, contents)
    service.run("--until", 2 * ITERATIONS)
    listed = check(service.analyses(), files)
    assert sorted(listed.values(), key=lambda it: it.sequence) == [*cluster.open(name).batches()]
    assert {id for id in files if listed[id].is_set_aside} == {"b.parquet", "c.parquet"}
    assert "made iteration 1 fail" in (service.inbox / "rejected/c.parquet.reason").read_text()


def test_ingest_names_the_file_that_it_refuses(cluster, name, tmp_path):
    pq.write_table(pa.table(bad_file(1)), tmp_path / "radar-17.parquet")
    with pytest.raises(stratus.InvalidError, match=r"^radar-17\.parquet: "):
        cluster.simulation(name, nudging(), CASE.initial).ingest(tmp_path)


def test_files_that_do_not_fit_on_the_disks_wait_while_cycles_go_on(tmp_path):
    with stratus.LocalCluster(2, threads=1, disk="64MiB") as cluster:
        service = Service(cluster, tmp_path, "forecast", "--every", "1s", "--iterations", 1)
        (tmp_path / "job.py").write_text(JOB.replace("nudging()", "nudging(0, 1)"))
        for number in range(12):
            service.deliver(f"{number}.parquet", CASE.batch(0, 300_000))
        assert "the disks are full" in service.run("--until", 2, "--deadline", "5min")
        assert (len(service.analyses()), service.names("rejected")) == (2, set())
        assert service.names(".") != set() != service.names("taken")


def test_a_csv_file_with_kinds_is_read_after_the_temporary_folder_is_cleaned(
    cluster, name, tmp_path, monkeypatch
):
    (temporary := tmp_path / ("long" * 30)).mkdir()
    monkeypatch.setenv("TMPDIR", str(temporary))
    service = Service(cluster, tmp_path, name, "--every", "3650d", "--renamed")
    (tmp_path / "job.py").write_text(KINDS_JOB)
    with service:
        for file in "a.csv", "b.csv":
            service.deliver(file, b"kind,z,y,x,value,variance\nT,0,2,3,281,1\n")
            service.await_file(file)
            shutil.rmtree(temporary)
            temporary.mkdir()
    assert [ack.rows for ack in cluster.open(name).batches()] == [1, 1]


@pytest.mark.parametrize(
    ("path", "error"), [("/proc/self/mem", NotNowError), ("/dev/null/file", UnreadableError)]
)
def test_an_error_of_the_disk_is_not_taken_for_damage(path, error):
    with contextlib.closing(Readers()) as readers, pytest.raises(error):
        readers.read(SimpleNamespace(table=Path(path).read_bytes))


def test_the_service_outlasts_a_watched_folder_that_is_away(cluster, name, tmp_path):
    with Service(cluster, tmp_path, name, "--every", "1s") as service:
        eventually(service.analyses)
        away = service.inbox.rename(tmp_path / "away")
        eventually(lambda: service.log.read_text().count("trying again") > 2)
        away.rename(service.inbox)
        service.deliver("a.parquet", CASE.batch(0))
        eventually(lambda: any("a.parquet" in it.stratus_inputs for it in service.analyses()))


def test_a_divided_volume_with_missing_gates_is_known_when_it_comes_again(cluster, name, tmp_path):
    (dbz := np.full((36, 10), 30.0))[::3] = np.nan
    wind = ("time", "range"), np.ones(dbz.shape)
    radar_files.cfradial1(dbz, VEL=wind).to_netcdf(volume := tmp_path / "volume.nc")
    service = Service(cluster, tmp_path, name, "--every", "1s", "--deadline", "600s", "--renamed")
    (tmp_path / "job.py").write_text(RADAR_JOB)
    for cycle in 1, 2:
        service.deliver(volume.name, volume.read_bytes())
        service.run("--until", cycle * ITERATIONS)
    assert [ack.rows for ack in cluster.open(name).batches()] == [60, 70, 70, 40]
    assert not [*service.inbox.glob("rejected/*")]


def test_a_folded_volume_in_uf_is_unfolded_and_waits_until_files_are_renamed(
    cluster, name, tmp_path
):
    fields = [("DZ", 0, 0, 500, DBZ), ("VR", 0, 0, 500, 100 * folded(along(25), 16))]
    volume = radar_files.uf(tmp_path / "volume", fields, nyquist_m_s=16).read_bytes()
    job = RADAR_JOB.replace("dbz=", 'ex="f4", vr=').replace("n=1.0", "n=obs.vr * obs.ex < 0")
    options = "--every", "1s", "--deadline", "600s", "--settle", "0.05s"
    service = Service(cluster, tmp_path, name, *options)
    (tmp_path / "job.py").write_text(job.replace("batches.MAX_ROWS", "# "))
    service.deliver("first", volume)
    service.deliver("second", gzip.compress(volume))
    with service:
        for file in "first", "second":
            eventually(lambda file=file: f"{file!a} stays" in service.log.read_text())
    assert not [*cluster.open(name).batches()]
    service.run(
        "--renamed", "--until", (cluster.open(name).committed // ITERATIONS + 2) * ITERATIONS
    )
    assert [ack.rows > 10_000 for ack in cluster.open(name).batches()] == [True, True]
    assert not cluster.open(name).read().n.any()
