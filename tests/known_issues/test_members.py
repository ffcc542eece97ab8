"""Open bugs in who votes, and in rescues."""

import pytest

import stratus
from cluster.cases import eventually, nudging
from cluster.test_old_disks import found_again_with_one_seed
from cluster.test_rescue import rescue
from cluster.voting import CASE, complaint, cut_power, goes_on_unaided, start
from known_issues.marks import defect, open_bug


@open_bug("crash or hang", "P25, P42")
def test_racks_of_2_1_and_1_come_back_from_a_power_cut_without_one_machine():
    """After a power cut, racks of 2, 1 and 1 need `declare-lost` if one machine stays away."""
    with stratus.LocalCluster(4, racks=list("AABC"), threads=1) as cluster:
        cluster.simulation("cycle", nudging(), CASE.initial)
        cut_power(cluster.nodes)
        start(cluster.nodes[:3])
        has_gone_on = goes_on_unaided(cluster, cluster.nodes[2])
        with defect():
            assert has_gone_on


@open_bug("lost data", "P2, P21")
def test_a_rescue_keeps_the_commits_that_its_only_survivor_had_missed():
    """A rescue loses the commits and batches that only the destroyed voters had logged."""
    with stratus.LocalCluster(3, threads=1) as cluster:
        *destroyed, survivor = cluster.nodes
        simulation = cluster.simulation("cycle", nudging(), CASE.initial)
        simulation.run(3)
        eventually(lambda: cluster.status()["lacking_copies"] == 0)
        survivor.kill()
        simulation.observe(CASE.batch(0), id="missed")
        simulation.run(6)
        cut_power(destroyed)
        for node in destroyed:
            node.wipe()
        survivor.start()
        eventually(lambda: "1 of 3 voters answer" in complaint(survivor))
        rescue(cluster)
        start(destroyed)
        cluster.wait()
        rescued = cluster.open("cycle")
        left = rescued.committed, len(list(rescued.batches()))
        with defect():
            assert left == (6, 1)


@open_bug("lost data", "P2, P48, P54")
@pytest.mark.filterwarnings("ignore:One machine cannot keep two copies")
def test_founding_again_on_two_machines_with_no_record_makes_no_second_cluster(tmp_path):
    """`stratus found` on the founder's first copy forks the log if the cluster folder is as old."""
    with stratus.LocalCluster(1, threads=1) as cluster:
        found_again_with_one_seed(cluster, tmp_path, unaware=[0, 1])
        emptied = cluster.nodes[1]
        eventually(lambda: emptied.health() == 200)
        with (
            stratus.connect(emptied.url, cluster.token, discover=False) as client,
            defect(stratus.NotFoundError),
        ):
            client.open("cycle")
