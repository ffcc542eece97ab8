"""`stratus rescue` on real nodes. Each rescued cluster continues to the reference's bits."""

import re
import shutil
import subprocess
import sys
import time

import pytest

import stratus
from cluster import voting
from cluster.cases import Case, assert_same_bits, eventually, nudging
from cluster.voting import ask, complaint
from stratus import binary
from stratus.cli.rescue import _choose
from stratus.folder import permit_founding

CASE = Case((4, 20, 30))


def command(cluster, *arguments):
    line = [sys.executable, "-m", "stratus", *map(str, arguments), "--cluster", cluster.dir]
    return subprocess.run(line, capture_output=True, text=True)


def rescue(cluster):
    """Runs both steps, and returns the report and the code."""
    rehearsal = command(cluster, "rescue")
    assert rehearsal.returncode == 0, rehearsal.stderr
    code = re.search(r"--confirm (\w+)", rehearsal.stdout)[1]
    done = command(cluster, "rescue", "--confirm", code)
    assert done.returncode == 0, done.stderr
    return rehearsal.stdout, code


def start(cluster):
    """Returns a simulation at commit 3, the voters, and the other nodes."""
    simulation = cluster.simulation("cycle", nudging(), CASE.initial)
    simulation.observe(CASE.batch(0), id="0")
    simulation.run(3)
    wanted = min(len(cluster.nodes), 7)
    eventually(lambda: sum(node["voter"] for node in cluster.status()["nodes"]) == wanted)
    addresses = {node["address"] for node in cluster.status()["nodes"] if node["voter"]}
    voters = [node for node in cluster.nodes if node.address in addresses]
    return simulation, voters, [node for node in cluster.nodes if node not in voters]


def lose_logs(nodes):
    """Kills the nodes and destroys their logs. Their records stay, so every block survives."""
    for node in nodes:
        node.kill()
    for node in nodes:
        (node.dir / "raft.redb").unlink(missing_ok=True)


def assert_continues(cluster):
    simulation = cluster.open("cycle")
    batches = [(1, CASE.batch(0)), (4, CASE.batch(1))]
    assert simulation.observe(CASE.batch(1), id="1").first_iteration == 4
    for until in 3, 6:
        expected = stratus.reference(nudging(), CASE.initial, batches, until=until)
        assert_same_bits(simulation.run(until), expected)


@pytest.mark.parametrize("restarted", [False, True])
def test_four_of_seven_voters_are_wiped(restarted, tmp_path):
    with stratus.LocalCluster(9, threads=1) as cluster:
        _, voters, others = start(cluster)
        assert "needs no rescue" in command(cluster, "rescue").stderr
        # Two wiped disks can take two copies of anything. Two more voters lose only their logs.
        lose_logs(voters[:4])
        for node in voters[:2]:
            node.wipe()
        for node in [*voters[4:], *others] * restarted:
            node.kill()
        for node in [*voters[2:], *others]:
            node.start()
        if not restarted:
            eventually(lambda: "3 of 7 voters answer" in complaint(voters[-1]))
        report, code = rescue(cluster)
        assert "cycle: the newest commit is 3, and 1 batches" in report
        assert all(node.url in report for node in voters[:2])
        assert "LOST" not in report
        assert "needs no rescue" in command(cluster, "rescue", "--confirm", code).stderr
        assert not command(cluster, "export", "cycle", tmp_path / "a.zarr").returncode
        for node in voters[:2]:
            node.start()
        cluster.wait()
        assert_continues(cluster)


def test_every_voter_is_wiped_and_the_report_names_what_is_lost():
    with stratus.LocalCluster(9, threads=1) as cluster:
        simulation, voters, others = start(cluster)
        for number in range(30):
            simulation.observe(CASE.batch(number), id=f"extra-{number}")
        for node in voters:
            node.wipe()
        before = ask(cluster, others[0], "GET", "/v1/rescue")
        report, _ = rescue(cluster)
        late = {"code": before["code"], "cluster": before["cluster"], "seed": before["address"]}
        with pytest.raises(stratus.errors.ConflictError, match="does not have that code"):
            ask(cluster, others[0], "POST", "/v1/rescue/join", late)
        assert "2 nodes survive" in report
        assert "LOST: batches with no surviving holder: " in report
        assert "extra-" in report
        fresh = cluster.simulation("fresh", nudging(), CASE.initial)
        assert_same_bits(fresh.run(2), stratus.reference(nudging(), CASE.initial, [], until=2))


def test_voters_that_return_with_a_longer_history_are_refused(tmp_path):
    with stratus.LocalCluster(9, threads=1) as cluster:
        simulation, voters, others = start(cluster)
        for node in others:
            ask(cluster, node, "GET", "/v1/simulations")
        # The only ledgers that survive are in the memory of two nodes, which miss a batch, three
        # commits and a simulation.
        for node in others:
            node.pause()
        # Their open requests for entries are answered with this one, or with none.
        simulation.tag("seen", 3)
        time.sleep(2)
        simulation.observe(CASE.batch(7), id="1")
        simulation.run(6)
        abandoned = cluster.simulation("abandoned", nudging(), CASE.initial)
        voting.await_frontier(cluster, voters[0])
        for node in voters:
            node.kill()
        shutil.copytree(voters[0].dir, tmp_path / "old")
        for node in others:
            node.resume()
        report, code = rescue(cluster)
        assert "the newest commit is 3, and 1 batches" in report
        assert "abandoned:" not in report
        assert "committed entries of the log, which this ledger lacks" in report

        for node in voters:
            node.start()
        for node in voters:
            eventually(lambda node=node: "a rescue has replaced" in complaint(node))
        assert "not for these processes" in command(cluster, "rescue", "--confirm", code).stderr
        # They bring their copies of commit 3, and blocks of iterations 4 to 6 that are now wrong.
        assert "can take in" in rescue(cluster)[0]
        assert_continues(cluster)
        cluster.simulation("abandoned", nudging(), CASE.initial)
        with pytest.raises(stratus.errors.ExpiredError):
            abandoned.run(1)

        voters[0].wipe()
        (tmp_path / "old").rename(voters[0].dir)
        voters[0].start()
        eventually(lambda: "a rescue has replaced" in complaint(voters[0]))


def test_a_cluster_that_has_half_of_its_logs_is_not_rescued():
    with stratus.LocalCluster(2, threads=1) as cluster:
        cluster.simulation("cycle", nudging(), CASE.initial)
        cluster.nodes[0].wipe()
        assert "declare-lost" in command(cluster, "rescue").stderr


def test_a_copy_of_a_rescues_founder_beside_an_empty_folder_is_no_cluster(tmp_path):
    with stratus.LocalCluster(5, threads=1) as cluster:
        founder, second, *rest = cluster.nodes
        for node in second, *rest:
            node.wipe()
        rescue(cluster)
        voting.copy_folder(founder, tmp_path / "copy")
        voting.start(cluster.nodes)
        cluster.wait()
        start(cluster)
        voting.cut_power(cluster.nodes)
        voting.put_back(founder, tmp_path / "copy")
        second.wipe()
        voting.start([founder, second])
        options = {"discover": False, "timeout_s": 15}
        with pytest.raises(stratus.UnavailableError, match="only voter"):
            stratus.connect(founder.url, cluster.token, **options).simulations()
        voting.start(rest)
        assert_continues(cluster)


def test_a_founder_that_restarts_alone_is_rescued_again():
    with stratus.LocalCluster(3, threads=1) as cluster:
        start(cluster)
        founder, *rest = cluster.nodes
        for node in rest:
            node.wipe()
        rescue(cluster)
        founder.kill()
        # It is the only voter, but unlike a new cluster's it has something to keep.
        assert subprocess.run([binary.path(), "found", founder.dir]).returncode
        permit_founding(founder.dir)
        founder.start()
        rescue(cluster)
        voting.start(rest)
        assert_continues(cluster)


def test_a_replacement_stops_the_voters_from_before_two_rescues():
    with stratus.LocalCluster(3, threads=1) as cluster:
        start(cluster)
        founder, *old = cluster.nodes
        voting.cut_power(old)
        rescue(cluster)
        founder.kill()
        founder.start()
        rescue(cluster)
        replacement = cluster.add_node()
        founder.kill()
        replacement.kill()
        voting.start([replacement, *old])
        for node in old:
            eventually(lambda node=node: "a rescue has replaced" in complaint(node))


def test_the_report_follows_the_disks_and_not_the_ledgers_holders(tmp_path):
    with stratus.LocalCluster(3, threads=1) as cluster:
        founder, second, absent = cluster.nodes
        voting.copy_folder(founder, tmp_path / "empty")
        start(cluster)
        ask(cluster, founder, "GET", "/v1/simulations")
        eventually(lambda: ask(cluster, founder, "GET", "/v1/status")["lacking_copies"] == 0)
        absent.kill()
        added = cluster.add_node(), cluster.add_node()

        def is_replaced():
            nodes = ask(cluster, founder, "GET", "/v1/nodes")["nodes"]
            voters = ask(cluster, founder, "GET", "/v1/rescue")["voters"]
            is_down = any(node["status"] == "down" for node in nodes)
            return is_down and len(voters) > 2 and absent.address not in voters

        eventually(is_replaced)
        voting.cut_power([founder, second, *added])
        # The ledger lists the founder as a holder of everything, and the absent node of nothing.
        shutil.copy(tmp_path / "empty" / "records", founder.dir)
        founder.start()
        report = command(cluster, "rescue").stdout
        assert "no commit is whole, so it is LOST" in report
        assert "LOST: its compiled model" in report
        absent.start()
        assert "LOST" not in rescue(cluster)[0]
        assert_continues(cluster)


def test_the_last_ledger_outlasts_a_failed_order_and_a_new_installation(tmp_path, monkeypatch):
    built, program = binary.path(), tmp_path / "stratus-node"
    shutil.copy(built, program)
    monkeypatch.setattr(binary, "path", lambda: program)
    with stratus.LocalCluster(3, threads=1) as cluster:
        start(cluster)
        founder, *rest = cluster.nodes
        voting.cut_power(rest)
        survey = ask(cluster, founder, "GET", "/v1/rescue")
        order = {"code": survey["code"], "survivors": [survey["disk"]]}
        (founder.dir / "rescue-order.new").mkdir()
        with pytest.raises(stratus.errors.ConflictError, match="cannot be changed"):
            ask(cluster, founder, "POST", "/v1/rescue/found", order)
        after = ask(cluster, founder, "GET", "/v1/rescue")
        assert (after["code"], after["has_log"]) == (survey["code"], True)
        (founder.dir / "rescue-order.new").rmdir()
        program.unlink()
        program.symlink_to(built)
        rescued = ask(cluster, founder, "POST", "/v1/rescue/found", order)["cluster"]
        eventually(lambda: ask(cluster, founder, "GET", "/v1/rescue")["cluster"] == rescued)


@pytest.mark.parametrize(
    ("voters", "formers"), [("abcd", []), ("a", [7])], ids=["former", "recruit"]
)
def test_only_the_logs_of_voters_count_against_a_rescue(voters, formers):
    def survey(name):
        members = [{"disk": it, "address": it} for it in "abcde"]
        own = {"url": name, "address": name, "disk": name, "rank": [name == "a"], "epoch": None}
        state = {"has_leader": False, "has_log": True, "is_refusing": False, "epochs": []}
        state |= {"is_blank": False, "frontier": None, "last_entry": None}
        known = {"cluster": 1, "former_clusters": formers, "voters": [*voters], "members": members}
        return own | state | known

    assert _choose([survey("a"), survey("e")]) == (survey("a"), [survey("e")])


def test_a_lost_forecast_holds_up_neither_other_runs_nor_a_drain():
    with stratus.LocalCluster(5, threads=1) as cluster:
        initial, options = dict.fromkeys(CASE.initial, 1), {"priority": 1, "retention": 0}
        sim = cluster.simulation("forecast", nudging(), initial, shape=(4, 600, 600), **options)
        sim.run(3)
        sim.run(10**6, wait=False)
        survivor, *lost = cluster.nodes
        # This brings the survivor's ledger up to date.
        ask(cluster, survivor, "GET", "/v1/simulations")
        voting.cut_power(lost)
        for node in lost:
            node.wipe()
        assert "LOST" in rescue(cluster)[0]
        voting.start(lost)
        cluster.wait()
        cluster.simulation("small", nudging(), CASE.initial).run(10**6, wait=False)

        def holdups():
            listed = {it["name"]: it["waiting_for"] for it in cluster.status()["simulations"]}
            return listed.get("small")

        assert not any("making way" in eventually(holdups)[0]["reason"] for _ in range(10))
        cluster.open("small").cancel()
        cluster.drain(survivor.id)
        eventually(lambda: survivor.returncode == 0)
