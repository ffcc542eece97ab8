"""An archive that an earlier release wrote. Never write it again to make the test pass.

It has five cycles of the forecast with a tag, and a fork of the last commit that was deleted.
"""

import os
import tarfile
from pathlib import Path

import xarray as xr

from archive.forecast import CYCLE, Forecast
from archive.s3 import client, upload
from archive.test_restore import flip, local_cluster
from formats import contents, late_archive


def test_it_is_restored_continued_pruned_and_restored_again(tmp_path):
    with tarfile.open(Path(__file__).with_name("format-3.tar.xz")) as packed:
        packed.extractall(tmp_path, filter="data")
    with local_cluster(2) as cluster:
        assert cluster.archive.restore(tmp_path / "archive", take_over=True) == {
            "forecast": 5 * CYCLE
        }
        assert cluster.archive.undelete("trial") == 5 * CYCLE
        # The batches of the first five cycles count once.
        (forecast := Forecast(cluster, shape=(2, 4, 5))).cycles(range(7))
        assert forecast.sim.identity == f"1-{0:016x}"
        (trial := cluster.open("trial")).run(180)
        cluster.archive.wait()
        trial.delete()
        assert cluster.archive.undelete("trial") == 180
        cluster.archive.prune(0)
        assert not cluster.archive.verify().problems
    with local_cluster(2) as cluster:
        assert cluster.archive.restore(tmp_path / "archive", take_over=True) == {
            "forecast": 245,
            "trial": 180,
        }
        for k in 30, 7 * CYCLE:
            forecast.check(cluster.open("forecast").read(k), k)


def test_a_mended_chunk_is_read_under_the_document_of_its_older_compression(tmp_path):
    with tarfile.open(Path(__file__).with_name("format-3.tar.xz")) as packed:
        packed.extractall(tmp_path, filter="data")
    state = min(tmp_path.glob("archive/*/forecast-*/assignments/*"))
    assert '"zstd"' in (state / "t/zarr.json").read_text()
    before, chunk = xr.open_zarr(state, consolidated=False).load(), state / "t/c/0/0/0"
    old = chunk.read_bytes()
    with local_cluster(2) as cluster:
        cluster.archive.restore(tmp_path / "archive", take_over=True)
        # The first verification adds the second copy, from which the next one mends.
        assert not cluster.archive.verify().problems
        flip(chunk)
        assert [it.endswith("written again") for it in cluster.archive.verify().problems] == [True]
    assert chunk.read_bytes() != old
    assert xr.open_zarr(state, consolidated=False).load().identical(before)


def test_an_upgraded_cluster_archives_the_commits_that_it_had_left_out(tmp_path, bucket):
    with tarfile.open(late_archive.PACKED) as packed:
        packed.extractall(tmp_path, filter="tar")
    client(os.environ["AWS_ENDPOINT"]).create_bucket(Bucket="late-archive")
    upload(tmp_path / "lab", late_archive.LOCATION)
    # The second start must not begin once more.
    for _ in range(2):
        with contents.local_cluster(tmp_path / "cluster") as cluster:
            cluster.open("forecast").tag("last")
            cluster.archive.wait()
    with local_cluster(2) as cluster:
        assert cluster.archive.restore(late_archive.LOCATION, take_over=True) == {"forecast": 110}
        assert cluster.open("forecast").read("case").t.values.tolist() == [3] * 4
        (old,) = cluster.archive.deleted()
        cluster.archive.undelete(old["folder"], name="old")
        assert cluster.open("old").read(20).t.values.tolist() == [20] * 4
