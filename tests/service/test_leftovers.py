"""A rescue or a restore leaves a batch in the ledger that no node holds, or that must not count."""

import contextlib
import shutil

import numpy as np
import pytest

import stratus
from cluster import voting
from cluster.cases import eventually, settle
from cluster.test_rescue import rescue
from service.office import MAX_ROWS, Office
from stratus.service.journal import Cycle, Journal


def test_the_inputs_that_a_rescue_has_lost_are_sent_again(tmp_path):
    with stratus.LocalCluster(3, threads=1) as cluster:
        survivor, *lost = cluster.nodes
        office = Office(cluster, "forecast", tmp_path)
        eventually(lambda: len(voting.voting(cluster)) == 3)
        office.run(1)
        # A tag gives the commit a copy on every node.
        office.sim.tag("kept", 1)
        settle(cluster)
        voting.copy_folder(survivor, tmp_path / "before")
        office.deliver("divided.parquet", [100] * (MAX_ROWS + 1), 1)
        for number in range(4):
            office.deliver(f"{number}.parquet", [number, None], 1)
        np.savez(guess := tmp_path / "guess.npz", n=np.full(8, 10_000.0))
        office.settings |= {"invalid": "drop", "forecast": f'cp {guess} "$STRATUS_OUTPUT"'}
        office.run_until(1.5, lambda: office.sim.status()["batch_count"] == 7)
        guess.unlink()
        office.sim.observe(by_hand := {"x": [0.0], "v": [1000.0]}, "by-hand")
        acks = list(office.sim.batches())

        # The survivor keeps its log and the commit, but none of the inputs.
        voting.ask(cluster, survivor, "GET", "/v1/simulations")
        voting.cut_power(cluster.nodes)
        shutil.copy(tmp_path / "before/records", survivor.dir)
        for node in lost:
            node.wipe()
        survivor.start()
        assert "LOST: batches" in rescue(cluster)[0]
        voting.start(lost)
        cluster.wait()
        sim = cluster.open("forecast")
        eventually(lambda: len(sim.status().get("lost_batches", ())) == len(acks))

        with pytest.raises(stratus.ConflictError, match="other values"):
            sim.observe(by_hand | {"v": [1.0]}, "by-hand")
        assert sim.observe(by_hand, "by-hand") == acks[-1]
        # The cycle has begun, and waits for its inputs.
        with contextlib.closing(Journal(office.journal)) as journal:
            journal.save(Cycle(2, 2, office.date_s(2), is_closed=True))
        sim.run(2, wait=False)
        office.run(2)
        assert office.totals() == [0, 81_506]
        assert all(sim.batch(it.id) == it for it in acks if not it.is_assignment)
        assert "lost_batches" not in sim.status()


@pytest.mark.parametrize("is_taken_back", [False, True])
def test_a_file_that_came_before_another_senders_batch_is_taken_back(
    folder, tmp_path, is_taken_back
):
    def restored(at):
        cluster = stack.enter_context(stratus.LocalCluster(2, threads=1))
        cluster.archive.restore(folder, at=at, take_over=True)
        office.where = cluster.dir
        return cluster

    with contextlib.ExitStack() as stack:
        old = stack.enter_context(stratus.LocalCluster(2, threads=1))
        old.archive.set(folder)
        office = Office(old, "forecast", tmp_path)
        # The second cycle takes its files while the first has yet to run.
        with contextlib.closing(Journal(office.journal)) as journal:
            journal.save(Cycle(2, 2, office.date_s(2)))
            journal.forget(Cycle(1, 1, 0))
        office.deliver("bad.parquet", [1000] * (MAX_ROWS + 1), 1)
        office.deliver("good.parquet", [10], 1)
        office.run_until(1.5, lambda: not [*office.inbox.glob("*.parquet")])
        office.sim.observe({"x": [0.0], "v": [1.0]}, "station", at=1)
        office.run(2)
        old.archive.wait()
        if is_taken_back:
            (office.inbox / "taken/bad.parquet").unlink()
        new = restored({"forecast": 1})
        assert new.open("forecast").batch("bad.parquet")
        office.run(3)
        assert office.totals() == [11 if is_taken_back else 5011] * 2
        new.archive.wait()
        assert not new.archive.verify().problems
        digest = new.open("forecast").status()["digest"]
        assert restored({}).open("forecast").status()["digest"] == digest
