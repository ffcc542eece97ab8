"""This version shows each recorded folder as its release did, and continues with the same bits.

`format-6-then-8` is 0.2.0's folder after a build of format 8 ran on it, so its log and its tables
mix formats. Its log also has commits that were refused for their small sums, a failed model, a
batch that names its rivals, and requests that a quota refused.

If this fails after a change of format, do not write a folder again. See docs/upgrades.md.
"""

import json
import tarfile

import numpy as np
import pytest
import xarray as xr

import stratus
from formats import contents, recording, since_format_9

RECORDED = sorted(it for it in contents.FOLDER.glob("*.tar.xz") if it.name != "0.2.0.tar.xz")
WITH_AN_ARCHIVE = [it for it in RECORDED if not it.name.startswith("format-")]


def unpack(archive, folder):
    with tarfile.open(archive) as file:
        file.extractall(folder, filter="tar")
    return json.loads((folder / "expected.json").read_text())


def bits(array):
    return array.dtype, array.shape, array.tobytes()


@pytest.mark.parametrize("archive", RECORDED, ids=lambda path: path.name)
def test_a_recorded_folder_is_read_and_continued(archive, tmp_path):
    expected = unpack(archive, tmp_path)
    added = expected.get("since_format_9")

    def compare(cluster, stage):
        facts, cells = recording.survey(cluster)
        assert facts == expected[stage]
        if added:
            assert since_format_9.survey(cluster) == added[stage]
        with np.load(tmp_path / f"{stage}.npz") as recorded:
            assert [key for key in recorded if bits(cells[key]) != bits(recorded[key])] == []
        # The release logged checksums of its ledger, which the replay of its log must match.
        assert not any("ledger differs" in node.log.read_text() for node in cluster.nodes)

    with contents.local_cluster(tmp_path / "cluster") as cluster:
        compare(cluster, "before")
        check_tokens(cluster, expected["tokens"])
        # If one of these counted again, the continuation would differ.
        recording.send_unnamed(cluster.open("main"), tmp_path)
        check_old_ids(cluster.open("main"))
        cluster.open("main").export(tmp_path / "export.zarr", 184)
        if added:
            assert since_format_9.assign_half(cluster, 1)
        recording.go_on(cluster)
    with contents.local_cluster(tmp_path / "cluster") as cluster:
        compare(cluster, "after")
        check_export(cluster, tmp_path)


@pytest.mark.parametrize("archive", WITH_AN_ARCHIVE, ids=lambda path: path.name)
def test_a_recorded_archive_is_restored(archive, tmp_path):
    expected = unpack(archive, tmp_path)
    with stratus.LocalCluster(3, threads=1) as cluster:
        cluster.archive.restore(tmp_path / "archive")
        found, recorded = since_format_9.survey(cluster), expected["since_format_9"]["before"]
        # An archive has commits, but not the runs that made them.
        del found["stopped_at"], recorded["stopped_at"]
        assert found == recorded
        check_tokens(cluster, expected["tokens"])
        check_old_ids(cluster.open("main"))
        assert cluster.archive.verify().problems == []


def check_tokens(cluster, tokens):
    with stratus.connect(cluster.url, tokens["ada:laptop"]) as ada:
        assert ada.limits()["simulations"]["limit"] == 7
        assert ada.open("main").read().attrs["title"] == "golden"
        with pytest.raises(stratus.errors.AccessError):
            ada.open("main").fork("refused")
    with stratus.connect(cluster.url, tokens["boss"]) as boss:
        assert {it["name"] for it in boss.tokens()} == tokens.keys() - {"gone"}
    with pytest.raises(stratus.errors.AccessError):
        stratus.connect(cluster.url, tokens["gone"])


def check_old_ids(sim):
    for ack in sim.batches():
        with pytest.raises(stratus.ConflictError):
            sim.observe(recording.batch(999), id=ack.id)


def check_export(cluster, root):
    exported = xr.open_zarr(root / "export.zarr")
    loaded = cluster.simulation("resumed", contents.pulled, root / "export.zarr").read(0)
    with np.load(root / "before.npz") as recorded:
        for field in contents.pulled.state:
            wanted = bits(recorded[f"main.184.{field}"])
            assert bits(exported[field].values) == bits(loaded[field].values) == wanted
