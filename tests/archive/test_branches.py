"""What was archived after a rescued ledger or a backup can still be restored."""

import contextlib
import shutil

import pytest

from archive.forecast import CYCLE, Forecast, rows
from archive.test_restore import local_cluster
from cluster.cases import eventually
from cluster.test_rescue import rescue

LAST = 2 * CYCLE


@pytest.fixture
def rescued(folder):
    """A cluster whose ledger has only commit 0, and the forecast that its archive has."""
    with local_cluster(3) as cluster:
        cluster.archive.set(folder, state_every=100)
        forecast, (*lost, survivor) = Forecast(cluster), cluster.nodes
        cluster.archive.wait()
        eventually(lambda: all(node["voter"] for node in cluster.status()["nodes"]))
        eventually(lambda: cluster.status()["lacking_copies"] == 0)
        survivor.stop()
        forecast.cycles(range(2))
        cluster.archive.wait()
        for node in lost:
            node.wipe()
        survivor.start()
        rescue(cluster)
        for node in lost:
            node.start()
        cluster.wait()
        yield cluster, forecast


def test_a_restore_has_the_later_commits_while_the_rescued_simulation_is_unchanged(rescued, folder):
    for user in "ada", "bo":
        rescued[0].create_token(user)
        rescued[0].archive.wait()
    with local_cluster(2) as cluster:
        assert cluster.archive.restore(folder, take_over=True) == {"forecast": LAST}


@pytest.mark.parametrize("loser", ["forecast", "later"])
def test_the_later_commits_are_undeleted_beside_the_rescued_history(rescued, folder, loser):
    (cluster, forecast), digests = rescued, {}
    archive, sim = cluster.archive, cluster.open("forecast")
    sim.observe(rows(99), id="other")
    digests["forecast"] = sim.run(210).stratus_digest
    archive.wait()
    assert archive.undelete("forecast", name="later") == LAST
    archive.prune(0)
    forecast.check(cluster.open("later").read(30), 30)
    digests["later"] = cluster.open("later").run(210).stratus_digest
    archive.wait()
    cluster.open(loser).delete()
    del digests[loser]
    archive.wait()
    for _ in range(2):
        archive.prune(0)
    assert (archive.deleted(), [*folder.glob("*/*/states/0000000000-*")]) == ([], [])
    assert not archive.verify().problems
    with local_cluster(2) as new:
        assert {
            it: new.open(it).status()["digest"]
            for it in new.archive.restore(folder, take_over=True)
        } == digests
        new.open(*digests).delete()
        new.archive.wait()
        new.archive.prune(0)
    assert not [*folder.glob("simulations/*")]


@contextlib.contextmanager
def returned(folder, go_on):
    """A cluster that is back at its backup of commit 0, after `go_on` has changed the forecast."""
    home, backup = folder.with_name("cluster"), folder.with_name("backup")
    with local_cluster(2, dir=home) as cluster:
        cluster.archive.set(folder)
        Forecast(cluster)
        cluster.archive.wait()
    shutil.copytree(home, backup)
    with local_cluster(2, dir=home) as cluster:
        go_on(cluster, forecast := Forecast(cluster))
        cluster.archive.wait()
    shutil.rmtree(home)
    with local_cluster(2, dir=backup.rename(home)) as cluster:
        cluster.archive.set(folder, take_over=True)
        yield cluster, forecast


def test_a_simulation_that_was_deleted_after_a_backup_keeps_its_later_commits(folder):
    def go_on(cluster, forecast):
        forecast.cycles(range(2))
        cluster.archive.wait()
        forecast.sim.delete()

    with returned(folder, go_on) as (cluster, forecast):
        assert cluster.archive.undelete("forecast", name="later") == LAST
        forecast.check(cluster.open("later").read(), LAST)
        assert cluster.open("forecast").committed == 0


def test_two_branches_may_assign_the_same_values_to_different_iterations(folder):
    with returned(folder, lambda _, it: it.sim.assign({"t": 1}, "guess")) as (cluster, _):
        (sim := cluster.open("forecast")).run(5)
        sim.assign({"t": 1}, "guess")
        cluster.archive.undelete("forecast", name="later")
        cluster.archive.wait()
        assert not cluster.archive.verify().problems
