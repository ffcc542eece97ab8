"""What an operator is told when the voters cannot go on, and that following the advice works."""

import re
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
