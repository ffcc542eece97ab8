"""A rescue is interrupted, and the command is repeated."""

import re
import subprocess
import sys
from random import Random

import pytest

import stratus
from cluster.cases import eventually
from cluster.test_rescue import ask, assert_continues, command, lose_logs, rescue, start
from cluster.voting import complaint
from power_cut.supply import PowerSupply
from stratus.folder import permit_founding

#: Each node's part of a rescue takes fewer writes, flushes and renames than this.
OPERATIONS = {"founder": 64, "other": 32}
USUAL_CUTS = [("founder", 6), ("founder", 24), ("other", 14)]
CUTS = [
    pytest.param(role, count, marks=[] if (role, count) in USUAL_CUTS else [pytest.mark.soak])
    for role, most in OPERATIONS.items()
    for count in range(most)
]


@pytest.mark.parametrize(("role", "operations"), CUTS)
def test_a_node_loses_its_power_and_the_command_is_killed(role, operations, tmp_path):
    supply = PowerSupply(tmp_path, Random(operations))
    with stratus.LocalCluster(3, threads=1) as cluster:
        start(cluster)
        # The only ledger that is left is the first node's log.
        cluster.nodes[0].kill()
        lose_logs(cluster.nodes[1:])
        victim = cluster.nodes[role == "other"]
        supply.connect(victim)
        for node in cluster.nodes:
            node.start()
        code = re.search(r"--confirm (\w+)", command(cluster, "rescue").stdout)[1]
        supply.fail_after(operations)
        line = ["-m", "stratus", "rescue", "--confirm", code, "--cluster", cluster.dir]
        with subprocess.Popen([sys.executable, *line]) as first:
            try:
                eventually(lambda: supply.has_failed or first.poll() is not None)
            finally:
                first.kill()
        supply.cut([victim], loses_all=False)
        victim.start()

        if "needs no rescue" not in command(cluster, "rescue").stderr:
            rescue(cluster)
        cluster.wait()
        assert_continues(cluster)
        assert all(ask(cluster, it, "GET", "/v1/rescue")["former_clusters"] for it in cluster.nodes)


def test_a_founder_that_was_given_up_by_the_next_attempt_serves_no_client():
    with stratus.LocalCluster(5, threads=1) as cluster:
        _, (founder, _, *lost), _ = start(cluster)
        surveys = [ask(cluster, node, "GET", "/v1/rescue") for node in cluster.nodes]
        lose_logs(lost)
        for node in lost:
            node.start()

        def leads():
            survey = ask(cluster, founder, "GET", "/v1/rescue")
            return survey["former_clusters"] and survey["has_leader"]

        code = surveys[founder.index]["code"]
        order = {"code": code, "survivors": [survey["disk"] for survey in surveys]}
        ask(cluster, founder, "POST", "/v1/rescue/found", order)
        eventually(leads)
        founder.kill()
        assert founder.url in rescue(cluster)[0]
        assert_continues(cluster)

        # It would say that the newest commit is 3. Not even `stratus found` lets it lead again.
        permit_founding(founder.dir)
        founder.start()
        eventually(lambda: "has restarted as the only voter" in complaint(founder))
        assert not leads()
        assert founder.health() == 503
        assert cluster.open("cycle").committed == 6
        founder.wipe()
        founder.start()
        cluster.wait()
