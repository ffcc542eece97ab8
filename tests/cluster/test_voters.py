"""What an operator is told when the voters cannot go on, and that following the advice works."""

import re
import shutil
import urllib.error
import urllib.request

import pytest

import stratus
from cluster.cases import Case, assert_same_bits, eventually, nudging

CASE = Case((4, 20, 30))


def complaint(node):
    try:
        urllib.request.urlopen(node.url + "/v1/health", timeout=5).close()
    except urllib.error.HTTPError as error:
        return error.read().decode()
    return ""


def commit_and_cut_power(cluster):
    """Returns a simulation, and its state at iteration 3."""
    simulation = cluster.simulation("cycle", nudging(), CASE.initial)
    simulation.run(3)
    state = simulation.read(3).load()
    for node in cluster.nodes:
        node.kill()
    return simulation, state


@pytest.mark.parametrize("machines", [2, 3])
def test_a_cluster_goes_on_without_a_voter_that_is_declared_lost(machines):
    with stratus.LocalCluster(machines, threads=1) as cluster:
        simulation, before = commit_and_cut_power(cluster)
        gone, *rest = cluster.nodes
        for node in rest:
            node.start()
        advice = rf"Start voter (\S+) at {re.escape(gone.address)}\. .* --lost-voter"
        voter = eventually(lambda: re.search(advice, complaint(rest[0])))[1]

        for node in rest:
            node.kill()
            node.arguments += ["--lost-voter", voter]
            node.start()
        if machines == 2:
            gone.wipe()
            gone.start()
            cluster.wait()
        simulation.run(6)
        assert_same_bits(simulation.read(3), before)


def test_a_second_founder_is_named_and_costs_no_data():
    with stratus.LocalCluster(3, threads=1) as cluster:
        simulation, before = commit_and_cut_power(cluster)
        first, *rest = cluster.nodes
        first.wipe()
        first.spawn(found=True)
        first.wait()
        for node in rest:
            node.start()
        eventually(lambda: f"{first.address} belongs to another cluster" in complaint(rest[0]))

        first.wipe()
        # Now that its seeds answer, the same mistake does no harm.
        first.spawn(found=True)
        cluster.wait()
        assert_same_bits(simulation.read(3), before)


@pytest.mark.parametrize("machines", [3, 4])
def test_an_old_disk_and_swapped_addresses_lose_no_commit(machines, tmp_path):
    with stratus.LocalCluster(machines, threads=1) as cluster:
        simulation = cluster.simulation("swapped", nudging(), CASE.initial)
        eventually(lambda: sum(node["voter"] for node in cluster.status()["nodes"]) == 3)
        roles = {n["address"]: (not n["leader"], not n["voter"]) for n in cluster.status()["nodes"]}
        leader, old, lagging, *others = sorted(cluster.nodes, key=lambda node: roles[node.address])
        old.pause()
        shutil.copytree(old.dir, tmp_path / "old", ignore=shutil.ignore_patterns("*.new"))
        old.resume()
        lagging.kill()
        simulation.observe(CASE.batch(0), id="0")
        before = simulation.run(3).load()
        for node in cluster.nodes:
            node.kill()
        old.wipe()
        (tmp_path / "old").rename(old.dir)
        taker = others[0] if others else old
        leader.port, taker.port = taker.port, leader.port
        for node in (old, lagging, *others):
            node.start()
        eventually(lambda: "waiting" in complaint(lagging) or lagging.health() == 200)
        leader.start()
        assert simulation.committed == 3
        assert_same_bits(simulation.read(3), before)
