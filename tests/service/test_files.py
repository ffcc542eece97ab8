"""`stratus cycle`, with real processes that are killed at random."""

import json
import os
import random
import shutil
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import xarray as xr

import stratus
from cluster.cases import Case, assert_same_bits, eventually, nudging
from stratus.service.exports import Exports
from stratus.service.inbox import Inbox

pytestmark = pytest.mark.usefixtures("unreleased")

ITERATIONS = 3
CASE = Case()
JOB = f"""
import sys
sys.path.insert(0, {str(Path(__file__).parents[1])!r})
from cluster.cases import Case, nudging
model, initial = nudging(), Case().initial
"""


class Service:
    """The command and its folders. Leaving the `with` block kills it."""

    def __init__(self, cluster, root, name, *options):
        self.inbox, self.exports, self.log = root / "inbox", root / "exports", root / "log"
        self.inbox.mkdir()
        self.exports.mkdir()
        (root / "job.py").write_text(JOB)
        words = [sys.executable, "-m", "stratus", "cycle", root / "job.py", self.inbox, *options]
        words += ["--name", name, "--cluster", cluster.dir, "--iterations", ITERATIONS]
        self.command = [*map(str, words), "--settle", "0.1s", "--export", str(self.exports)]

    def __enter__(self):
        with self.log.open("a") as log:
            self.process = subprocess.Popen(self.command, stderr=log)
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.wait()

    def deliver(self, name, contents):
        draft = self.inbox / f"{name}.part"
        if isinstance(contents, bytes):
            draft.write_bytes(contents)
        else:
            pq.write_table(pa.table(contents), draft)
        draft.rename(self.inbox / name)

    def names(self, folder):
        return {path.name for path in (self.inbox / folder).glob("*.parquet")}

    def await_file(self, name):
        eventually(lambda: not (self.inbox / name).exists())


def bad_file(number):
    batch = CASE.batch(number)
    return [
        b"PAR1 cut short",
        batch | {"t": np.full(400, np.nan)},
        batch | {"x": batch["x"] + 1000},
        {"x": batch["x"]},
    ][number % 4]


def deliver_through_faults(service, cluster, seed):
    """Delivers files, and kills the service and nodes, until the service ends by itself."""
    rng, good, bad = random.Random(seed), {}, set()
    while True:
        with service:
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
    exported = [xr.open_zarr(path).stratus_digest for path in sorted(service.exports.iterdir())]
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


def test_no_file_stops_the_service(cluster, name, tmp_path):
    sink = pa.BufferOutputStream()
    pq.write_table(pa.table(CASE.batch(0) | {"spare": np.zeros(400)}), sink)
    sound = sink.getvalue().to_pybytes()
    files = {
        os.fsdecode(b"caf\xe9.parquet"): sound,
        "n" * 255: sound,
        "damaged.parquet": sound.replace(b"spare", b"sp\xadre"),
    }
    for file, contents in files.items():
        (tmp_path / file).write_bytes(contents)
    Inbox(tmp_path, cluster.simulation(name, nudging(), CASE.initial), settle_s=0).take()
    assert len(list(tmp_path.glob("rejected/*.reason"))) == len(files)
    assert sorted(path.name for path in tmp_path.iterdir()) == ["rejected", "taken"]


def test_missed_starts_give_one_cycle_and_a_restart_gives_no_more(cluster, name, tmp_path):
    sim = cluster.simulation(name, nudging(), CASE.initial)
    service = Service(cluster, tmp_path, name, "--every", "3650d")
    (service.inbox / ".stratus").mkdir()
    long_ago = {"simulation_id": sim.id, "until": 0, "started_s": 0}
    (service.inbox / ".stratus/cycle.json").write_text(json.dumps(long_ago))
    with service:
        sim.wait(ITERATIONS)
        second = subprocess.run(service.command, capture_output=True, text=True)
        assert "Another service is watching" in second.stderr
    with service:
        for number in range(2):
            service.deliver(f"{number}.parquet", CASE.batch(number))
            service.await_file(f"{number}.parquet")
    assert sim.status()["until"] == ITERATIONS


def test_an_export_that_fails_does_not_hold_up_later_ones(cluster, name, tmp_path):
    """After a restore, a commit may differ from the one that was exported under its number."""
    sim = cluster.simulation(name, nudging(), CASE.initial)
    sim.observe(CASE.batch(0))
    sim.run(until=2)
    sim.export(tmp_path / f"{name}-000000001.zarr", 0)
    exports = Exports(tmp_path / "due", tmp_path, sim)
    for iteration in (1, 2):
        exports.add(iteration)
    assert not exports.write(2)
    assert xr.open_zarr(tmp_path / f"{name}-000000002.zarr").stratus_iteration == 2


def test_the_service_starts_again_after_the_readers_were_changed(cluster, name, tmp_path):
    service = Service(cluster, tmp_path, name, "--every", "1s", "--until", 1, "--reader", "ada")
    subprocess.run(service.command, check=True)
    assert cluster.open(name).status()["readers"] == ["ada"]
    cluster.open(name).set_readers("bo")
    subprocess.run(service.command, check=True)
    assert cluster.open(name).status()["readers"] == ["bo"]


def test_the_folders_of_taken_and_rejected_files_may_be_removed(cluster, name, tmp_path):
    inbox = Inbox(tmp_path, cluster.simulation(name, nudging(), CASE.initial), settle_s=0)
    for number in range(2):
        pq.write_table(pa.table(CASE.batch(number)), tmp_path / f"good-{number}.parquet")
        pq.write_table(pa.table(bad_file(1)), tmp_path / f"bad-{number}.parquet")
        inbox.take()
        assert (tmp_path / f"taken/good-{number}.parquet").exists()
        assert (tmp_path / f"rejected/bad-{number}.parquet").exists()
        for folder in "taken", "rejected":
            shutil.rmtree(tmp_path / folder)


def test_ingest_names_the_file_that_it_refuses(cluster, name, tmp_path):
    pq.write_table(pa.table(bad_file(1)), tmp_path / "radar-17.parquet")
    with pytest.raises(stratus.InvalidError, match=r"^radar-17\.parquet: "):
        cluster.simulation(name, nudging(), CASE.initial).ingest(tmp_path)
