"""This version shows each recorded folder as its release did, and continues with the same bits.

`format-6-then-8` is 0.2.0's folder after a build of format 8 ran on it, so its log and its tables
mix formats. Its log also has commits that were refused for their small sums, a failed model, a
batch that names its rivals, and requests that a quota refused.

If this fails after a change of format, do not write a folder again. See docs/upgrades.md.
"""

import contextlib
import json
import re
import shutil
import tarfile

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import xarray as xr

import stratus
from cluster.cases import eventually
from formats import contents, recording, since_format_9, since_format_11
from stratus.client.batches import rows_for_any_node

RECORDED = sorted(it for it in contents.FOLDER.glob("*.tar.xz") if it.name != "0.2.0.tar.xz")
WITH_AN_ARCHIVE = [it for it in RECORDED if not it.name.endswith("-8.tar.xz")]
#: From 0.3.0 on, a folder is named after its release, and has a second cluster.
SINCE_FORMAT_11 = [it for it in RECORDED if not it.name.startswith("format-")]
FORMAT_9 = contents.FOLDER / "format-9.tar.xz"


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
        if archive == FORMAT_9:
            # That release kept the commits before a `set_aside`, but called them expired.
            for name in "set-aside", since_format_9.LATE_PROBES:
                assert facts[name].pop("oldest") < expected[stage][name].pop("oldest")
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
        send_unnamed_again(cluster.open("main"), tmp_path)
        check_old_ids(cluster.open("main"))
        cluster.open("main").export(tmp_path / "export.zarr", 184)
        if added:
            assert since_format_9.assign_half(cluster, 1)
        recording.go_on(cluster)
    with contents.local_cluster(tmp_path / "cluster") as cluster:
        compare(cluster, "after")
        check_export(cluster, tmp_path)


@pytest.mark.parametrize("source", ["folder", "archive"])
@pytest.mark.parametrize("archive", SINCE_FORMAT_11, ids=lambda path: path.name)
def test_meshes_surfaces_and_quick_records_are_read_and_continued(archive, source, tmp_path):
    unpack(archive, tmp_path)
    root = tmp_path / since_format_11.FOLDER
    expected = json.loads((root / "expected.json").read_text())
    with contextlib.ExitStack() as stack:
        if source == "folder":
            cluster = stack.enter_context(contents.local_cluster(root / "cluster"))
        else:
            cluster = stack.enter_context(stratus.LocalCluster(3, threads=1))
            cluster.archive.restore(root / "archive", take_over=True)
        assert since_format_11.survey(cluster) == expected["before"]
        since_format_11.go_on(cluster, 3)
        assert since_format_11.survey(cluster) == expected["after"]


@pytest.mark.parametrize("archive", SINCE_FORMAT_11, ids=lambda path: path.name)
def test_the_scripts_that_made_a_mesh_and_a_fork_with_other_fields_run_again(archive, tmp_path):
    unpack(archive, tmp_path)
    with contents.local_cluster(tmp_path / since_format_11.FOLDER / "cluster") as cluster:
        stored = cluster.open("mesh").grid
        mesh = stratus.Mesh(stored.latitude, stored.longitude, levels=stored.heights)
        sim = cluster.simulation(
            "mesh", since_format_11.on_mesh, {"t": mesh.heights / 128}, grid=mesh
        )
        assert sim.observe(since_format_11.rows_on_mesh(1), id="scan-1").first_iteration == 1
        added, model = cluster.open("added"), since_format_11.with_surface(age="i4")
        first = added.history().commits[0].iteration
        assert cluster.open("surface").fork("added", first, model=model).id == added.id


def test_an_assignment_with_an_earlier_releases_random_id_does_not_count_again(
    tmp_path, monkeypatch
):
    unpack(FORMAT_9, tmp_path)
    # The recorded assignments have names, which stand in for random ids.
    monkeypatch.setattr("stratus.client.unnamed._OLD_ID", re.compile(r"member-\d+"))
    with contents.local_cluster(tmp_path / "cluster") as cluster:
        later = [(f"later-{it}", since_format_9.batch(it)) for it in range(100)]
        cluster.open("ensemble").ingest(later)
        sim = cluster.open("ensemble")
        for cycle in range(since_format_9.CYCLES):
            with pytest.raises(stratus.ConflictError, match="every new assignment an id"):
                sim.assign({"t": float(cycle)}, member=cycle % len(since_format_9.MEMBERS))
        assert sim.assign({"t": -1.0}, id="new", member=0).is_assignment


def test_a_module_of_format_9_may_draw_random_numbers_so_files_are_divided_alike(tmp_path):
    unpack(FORMAT_9, tmp_path)
    rows = rows_for_any_node("zyxt")
    pq.write_table(pa.table(recording.batch(0, rows + 1)), path := tmp_path / "large.parquet")
    with contents.local_cluster(tmp_path / "cluster") as cluster:
        for sim in cluster.open("main").fork("other"), cluster.open("main"):
            assert [ack.rows for ack in sim.ingest(path, batch_rows=2 * rows)] == [rows, 1]


@pytest.mark.parametrize("archive", WITH_AN_ARCHIVE, ids=lambda path: path.name)
def test_a_recorded_archive_is_restored(archive, tmp_path):
    expected = unpack(archive, tmp_path)
    with stratus.LocalCluster(3, threads=1) as cluster:
        cluster.archive.restore(tmp_path / "archive", take_over=True)
        found, recorded = since_format_9.survey(cluster), expected["since_format_9"]["before"]
        # An archive has commits, but not the runs that made them.
        del found["stopped_at"], recorded["stopped_at"]
        del recorded["simulations"][since_format_9.LATE_PROBES]
        assert found == recorded
        check_tokens(cluster, expected["tokens"])
        check_old_ids(cluster.open("main"))
        send_unnamed_again(cluster.open("main"), tmp_path)
        assert cluster.archive.verify().problems == []
        set_a_third_aside(cluster.open("set-aside"), expected["before"]["set-aside"])


def test_a_simulation_that_format_9_made_its_own_fork_goes_on(tmp_path):
    expected = unpack(FORMAT_9, tmp_path)
    with contents.local_cluster(tmp_path / "cluster") as cluster:
        sim = cluster.open("set-aside")
        assert sim.read(slice(None)).t[:, 0, 0, 0].values.tolist() == list(range(11))
        store = f"{cluster.nodes[0].url}/v1/simulations/~{sim.id}/iterations/3/state.zarr"
        by_old_url = xr.open_zarr(store, storage_options=cluster.storage_options, chunks=None)
        assert bits(by_old_url.t.values) == bits(sim.read(3).t.values)
        assert by_old_url.stratus_simulation == "set-aside"
        set_a_third_aside(sim, expected["before"]["set-aside"])
        late = cluster.open(since_format_9.LATE_PROBES).probes["afterwards"]
        assert late.iteration[0] > 4
        assert late.t.values.ravel().tolist() == late.iteration.values.tolist()


@pytest.mark.parametrize("until", [10, 130])
def test_a_new_archive_has_the_commits_from_before_a_set_aside_of_format_9(until, tmp_path):
    commits = unpack(FORMAT_9, tmp_path)["before"]["set-aside"]["commits"]
    (folder := tmp_path / "new").mkdir()
    with contents.local_cluster(tmp_path / "cluster") as cluster:
        for name in {it["name"] for it in cluster.simulations()} - {"set-aside"}:
            cluster.open(name).delete()
        (sim := cluster.open("set-aside")).tag("last-good", 8)
        sim.run(until)
        eventually(lambda: until == 10 or sim.status()["oldest"] == 100)
        cluster.archive.set(folder)
        cluster.archive.wait()
    with stratus.LocalCluster(2, threads=1) as cluster:
        assert cluster.archive.restore(folder, take_over=True) == {"set-aside": until}
        sim = cluster.open("set-aside")
        for tag, iteration in ("before-1", 2), ("before-2", 7), ("last-good", 8):
            assert sim.read(tag).stratus_digest == commits[iteration][1]
        assert cluster.archive.verify().problems == []


def test_a_commit_that_format_9_kept_beside_a_tag_can_be_tagged_and_restored(tmp_path):
    commits = unpack(FORMAT_9, tmp_path)["before"]["set-aside"]["commits"]
    (folder := tmp_path / "new").mkdir()
    with contents.local_cluster(tmp_path / "cluster") as cluster:
        for name in {it["name"] for it in cluster.simulations()} - {"set-aside"}:
            cluster.open(name).delete()
        (sim := cluster.open("set-aside")).run(130)
        eventually(lambda: sim.status()["oldest"] == 100)
        cluster.archive.set(folder)
        cluster.archive.wait()
        for iteration in range(9):
            sim.tag(f"late-{iteration}", iteration)
        sim.run(230)
        cluster.archive.wait()
        cluster.archive.prune(0)
    with stratus.LocalCluster(2, threads=1) as cluster:
        cluster.archive.restore(folder, take_over=True)
        for iteration, digest, _ in commits[:9]:
            assert cluster.open("set-aside").read(f"late-{iteration}").stratus_digest == digest
        assert cluster.archive.verify().problems == []


def set_a_third_aside(sim, recorded):
    digests = [digest for _, digest, _ in recorded["commits"]]
    since_format_9.set_aside(sim, 3)
    assert [sim.read(it).stratus_digest for it in range(11)] == digests
    assert sim.status()["tags"] == recorded["tags"] | {"before-3": 12}
    assert sim.probes["corner"].t.values.ravel().tolist() == list(range(1, 16))
    assert [it.lifetime for it in sim.batches() if it.is_set_aside] == [3, 3, 3]
    for last_good in 3, 8, 13:
        with pytest.raises(stratus.ModelError):
            sim.fork(f"from-{last_good}", last_good).run(last_good + 1)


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


def send_unnamed_again(sim, root):
    """Each call gives the first acknowledgments or is refused, whichever release made those."""
    before = [*sim.batches()]
    for number in 300, 301:
        with pytest.raises(stratus.ConflictError, match="give every new table an id"):
            sim.observe(recording.batch(number))
    acks = sim.ingest([root / "volume.parquet"], batch_rows=20)
    assert [ack.rows for ack in acks] == [20, 20, 10]
    (moved := root / "moved").mkdir()
    assert sim.ingest(shutil.copy(root / "volume.parquet", moved), batch_rows=20) == acks
    with pytest.raises(stratus.ConflictError, match=r"sent as volume\.parquet"):
        sim.ingest(shutil.copy(root / "volume.parquet", root / "latest.parquet"))
    assert [*sim.batches()] == before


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


def test_a_fork_with_later_batches_repeats_the_history_across_a_set_aside_of_format_9(tmp_path):
    unpack(FORMAT_9, tmp_path)
    with contents.local_cluster(tmp_path / "cluster") as cluster:
        since_format_9.set_aside(sim := cluster.open("set-aside"), 3)
        sim.assign({"t": 0.5}, id="guess")
        digests = [sim.run(it).stratus_digest for it in range(18)]
        for start in 0, 2, 3, 4, 7:
            fork = sim.fork(f"from-{start}", start, later_batches=True)
            assert [fork.run(it).stratus_digest for it in range(start, 18)] == digests[start:]
            assert list(fork.batches()) == list(sim.batches())
        fork = sim.fork("unassigned", 2, later_batches=True, without=["guess"])
        assert [fork.run(it).stratus_digest == digests[it] for it in (15, 16)] == [True, False]
        sim.run(120)
        eventually(lambda: sim.status()["oldest"] == 100)
        with pytest.raises(stratus.ExpiredError):
            sim.fork("too-late", "before-1", later_batches=True)


def test_a_set_aside_of_format_9_does_not_count_as_a_simulation(tmp_path):
    unpack(FORMAT_9, tmp_path)
    with contents.local_cluster(tmp_path / "cluster") as cluster:
        for name in {it["name"] for it in cluster.simulations()} - {"set-aside"}:
            cluster.open(name).delete()
        assert cluster.limits()["simulations"]["used"] == 1
