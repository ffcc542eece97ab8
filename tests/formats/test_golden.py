"""This version opens 0.2.0's folder, finds everything in it, and continues with the right bits.

If this fails after a change of format, do not write the folder again. See docs/upgrades.md.
"""

import json
import shutil
import tarfile

import pytest

import stratus
from cluster.cases import eventually
from cluster.voting import (
    await_frontier,
    complaint,
    copy_folder,
    create_token_at,
    cut_power,
    put_back,
    start,
    wait_for_one_declaration,
    waits_for,
)
from formats import contents

ARCHIVES = [contents.FOLDER / "0.2.0.tar.xz"]
MODELS = {"main": contents.pulled, "fork": contents.pulled, "ordered": contents.ordered}


@pytest.mark.parametrize("archive", ARCHIVES, ids=lambda path: path.name)
def test_a_released_folder_is_read_and_continued(archive, tmp_path):
    with tarfile.open(archive) as file:
        file.extractall(tmp_path, filter="tar")
    expected = json.loads((tmp_path / "expected.json").read_text())

    with contents.local_cluster(tmp_path / "cluster") as cluster:
        sims = {each["name"]: cluster.open(each["name"]) for each in cluster.simulations()}
        assert {name: contents.facts(sim) for name, sim in sims.items()} == expected["simulations"]

        with stratus.connect(cluster.url, expected["token"]) as ada:
            assert ada.limits()["simulations"]["limit"] == 7
            assert ada.open("main").read().attrs["title"] == "golden"

        # A fork lists only the batches that were live at its start. The reference needs them all.
        main_acks = list(sims["main"].batches())
        for name, sim in sims.items():
            acks = list(sim.batches())
            inherited = main_acks[: acks[0].sequence] if name == "fork" else []
            check_simulation(sim, MODELS[name], inherited, acks)

        # The release logged checksums of its ledger, which the replay of its log must match.
        assert not any("ledger differs" in node.log.read_text() for node in cluster.nodes)


def check_simulation(sim, model, inherited, acks):
    def check_commit(iteration):
        batches = [(ack.first_iteration, contents.batch(ack.id)) for ack in inherited + acks]
        right = stratus.reference(model, contents.initial(), batches, until=iteration)
        found = sim.read(iteration)
        for field in model.state:
            assert found[field].values.tobytes() == right[field].values.tobytes()

    status = sim.status()
    for iteration in {status["oldest"], status["committed"], *status["tags"].values()}:
        check_commit(iteration)

    # Every old id still counts once.
    assert [sim.observe(contents.batch(ack.id), id=ack.id) for ack in acks] == acks

    acks.append(sim.observe(contents.batch("scan-200"), id="scan-200"))
    sim.run(until=status["committed"] + 15)
    check_commit(status["committed"] + 15)


@pytest.mark.parametrize("archive", ARCHIVES, ids=lambda path: path.name)
def test_a_folder_from_before_the_upgrade_waits_beside_an_empty_one(archive, tmp_path):
    for name in "cluster", "backup":
        with tarfile.open(archive) as file:
            file.extractall(tmp_path / name, filter="tar")
    with contents.local_cluster(tmp_path / "cluster" / "cluster") as cluster:
        old, lagging, mislaid = cluster.nodes
        lagging.kill()
        cluster.create_token("kept")
        mislaid.kill()
        old.wipe()
        (tmp_path / "backup" / "cluster" / "nodes" / "0").rename(old.dir)
        own = mislaid.dir.rename(tmp_path / "own")
        for node in cluster.nodes:
            node.start()
        eventually(lambda: lagging.health() == 200 or "declare-lost" in complaint(lagging))

        mislaid.wipe()
        own.rename(mislaid.dir)
        mislaid.start()
        assert "kept" in [token["name"] for token in cluster.tokens()]


@pytest.mark.parametrize("archive", ARCHIVES, ids=lambda path: path.name)
def test_a_folder_from_before_the_upgrade_does_not_go_on_with_a_later_copy(archive, tmp_path):
    for name in "cluster", "backup":
        with tarfile.open(archive) as file:
            file.extractall(tmp_path / name, filter="tar")
    with contents.local_cluster(tmp_path / "cluster" / "cluster") as cluster:
        old, lagging, mislaid = cluster.nodes
        copy_folder(old, tmp_path / "old")
        # It now holds what it would if it had been down since before the upgrade.
        put_back(lagging, tmp_path / "backup" / "cluster" / "nodes" / "1")
        cluster.create_token("kept")
        mislaid.kill()
        put_back(old, tmp_path / "old")
        own = mislaid.dir.rename(tmp_path / "own")
        for node in cluster.nodes:
            node.start()
        eventually(lambda: old.health() == 200 or "declare-lost" in complaint(old))

        put_back(mislaid, own)
        mislaid.start()
        assert "kept" in [token["name"] for token in cluster.tokens()]


@pytest.mark.parametrize("archive", ARCHIVES, ids=lambda path: path.name)
def test_a_backup_from_before_the_upgrade_does_not_go_on_with_a_voter_that_missed_it(
    archive, tmp_path
):
    for name in "cluster", "backup":
        with tarfile.open(archive) as file:
            file.extractall(tmp_path / name, filter="tar")
    backup = tmp_path / "backup" / "cluster" / "nodes"
    with contents.local_cluster(tmp_path / "cluster" / "cluster") as cluster:
        old, lagging, mislaid = cluster.nodes
        # It now holds what it would if it had been down since before the upgrade.
        put_back(lagging, backup / "1")
        create_token_at(cluster, old, "kept")
        mislaid.kill()
        put_back(old, backup / "0")
        own = mislaid.dir.rename(tmp_path / "own")
        for node in cluster.nodes:
            node.start()
        eventually(lambda: old.health() == 200 or "declare-lost" in complaint(old))

        put_back(mislaid, own)
        mislaid.start()
        assert "kept" in [token["name"] for token in cluster.tokens()]


@pytest.mark.parametrize("archive", ARCHIVES, ids=lambda path: path.name)
def test_an_upgrade_with_a_lost_disk_goes_on_after_a_declaration(archive, tmp_path):
    for name in "cluster", "backup":
        with tarfile.open(archive) as file:
            file.extractall(tmp_path / name, filter="tar")
    expected = json.loads((tmp_path / "backup" / "expected.json").read_text())["simulations"]
    with contents.local_cluster(tmp_path / "cluster" / "cluster") as cluster:
        gone, *rest = cluster.nodes
        await_frontier(cluster, gone)
        cut_power(cluster.nodes)
        gone.wipe()
        for node in rest:
            put_back(node, tmp_path / "backup" / "cluster" / "nodes" / str(node.index))
        # `members/` shows that the cluster has been upgraded already, so these are old copies.
        start(rest)
        _, said = waits_for(rest[0], gone, saying="no log that answers has it")
        assert "declare-lost URL" not in said

        # The release wrote no `members/`, so without it this is the first start after the upgrade.
        cut_power(rest)
        shutil.rmtree(cluster.dir / "members")
        for node in rest:
            put_back(node, tmp_path / "backup" / "cluster" / "nodes" / str(node.index))
        wait_for_one_declaration(cluster, rest[0], gone)
        assert {name: contents.facts(cluster.open(name)) for name in expected} == expected
