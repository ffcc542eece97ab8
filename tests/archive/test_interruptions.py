"""What an interrupted writer or a pruning has left is no damage, and what was finished still is."""

import itertools
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest

from archive.forecast import CYCLE, Forecast
from archive.test_restore import local_cluster


def copies(path):
    return [path, path.with_name(f"{path.name}.copy")]


def put(contents):
    for path, held in contents.items():
        path.unlink(missing_ok=True) if held is None else path.write_bytes(held)


def cuts(*documents):
    """Every state in which writing `documents` in turn can stop, after one copy of the first.

    Each is given as its path, its old contents and its new ones.
    """
    for place, (path, old, new) in enumerate(documents):
        done = {it: new for path, _, new in documents[:place] for it in copies(path)}
        due = {it: old for path, old, _ in documents[place + 1 :] for it in copies(path)}
        for pair in itertools.islice(itertools.product([old, new], repeat=2), 1, None):
            yield done | dict(zip(copies(path), pair, strict=True)) | due


def last_stretch(folder, cycles):
    """Archives a forecast. Returns its last manifest and its count, as `cuts` takes them."""
    with local_cluster(2) as cluster:
        cluster.archive.set(folder)
        sim = Forecast(cluster).sim
        cluster.archive.wait()
        (count,) = folder.glob("*/*/history/*/count.json")
        first_count = count.read_bytes()
        if cycles:
            sim.run(cycles)
            cluster.archive.wait()
    manifest = max(folder.glob("*/*/history/*/0*.json"))
    old_count = first_count if int(manifest.stem) else None
    return (manifest, None, manifest.read_bytes()), (count, old_count, count.read_bytes())


@pytest.mark.parametrize("cycles", [0, 1])
def test_a_rehearsal_finds_no_damage_wherever_the_last_manifests_writer_stopped(folder, cycles):
    documents = last_stretch(folder, cycles)
    with local_cluster(2) as cluster:
        cluster.archive.restore(folder, read_only=True)
        for cut in cuts(*documents):
            put(cut)
            assert not cluster.archive.verify().problems, cut.keys()
            assert all(path.exists() == (held is not None) for path, held in cut.items())

        # The count shows that the manifest had both copies. So does an earlier count of itself.
        for path, _, new in documents if documents[1][1] else documents[:1]:
            for copy in copies(path):
                copy.unlink()
                assert cluster.archive.verify().problems == [
                    f"the archive is damaged: {copy} is missing"
                ]
                copy.write_bytes(new)


def test_a_restore_finishes_the_last_manifest_wherever_its_writer_stopped(folder):
    documents, sound = last_stretch(folder, 1), folder.with_name("sound")
    shutil.copytree(folder, sound)
    for cut in itertools.islice(cuts(*documents), 0, None, 2):
        shutil.rmtree(folder)
        shutil.copytree(sound, folder)
        put(cut)
        with local_cluster(2) as cluster:
            assert cluster.archive.restore(folder, take_over=True) == {"forecast": 1}
            assert not cluster.archive.verify().problems
        assert all(path.read_bytes() == new for it, _, new in documents for path in copies(it))


@pytest.mark.parametrize("held", ["/batches/", "/catalogs/"])
def test_a_file_that_is_pruned_while_it_is_verified_is_no_damage(bucket, gateway, held):
    with local_cluster(2) as cluster, ThreadPoolExecutor() as pool:
        cluster.archive.set(bucket)
        Forecast(cluster).cycles(range(200 // CYCLE))
        cluster.archive.wait()
        calls = []

        def is_first_second_copy(call):
            # Only a verification reads a second copy while the first is sound.
            part = held.replace("/batches/", "/copies/batches-")
            if call.is_a("GET", part) and call.request.path.endswith(".copy"):
                calls.append(call)
            return calls[:1] == [call]

        has_come, may_go = gateway.hold(is_first_second_copy)
        verification = pool.submit(cluster.archive.verify)
        try:
            assert has_come.wait(60)
            cluster.archive.prune(0)
            gone = calls[0].request.path.split("/lab/archive/")[1]
            assert gone not in gateway.files(bucket)
        finally:
            may_go.set()
        assert not verification.result().problems
