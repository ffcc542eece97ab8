"""Voters that are copied back wait, if any node or `members/` knows of a later commit."""

import shutil

import stratus
from cluster.cases import assert_same_bits, eventually, nudging, settle
from cluster.test_rescue import rescue
from cluster.test_restored_folders import restore
from cluster.voting import (
    CASE,
    assert_unavailable,
    await_frontier,
    await_progress,
    complaint,
    copy_cluster_folder,
    copy_folder,
    cut_power,
    declare_lost,
    put_back,
    start,
    voting,
    waits_for,
)


def await_old_copies(cluster, node):
    eventually(lambda: "disks are old copies" in complaint(node) or node.health() == 200)
    assert "`stratus restore`" in complaint(node)
    assert_unavailable(cluster, node)


def test_seven_voters_that_are_copied_back_wait_while_two_other_nodes_run_on(tmp_path):
    with stratus.LocalCluster(9, threads=1) as cluster:
        simulation = cluster.simulation("cycle", nudging(), CASE.initial)
        simulation.run(3)
        settle(cluster)
        voters = voting(cluster)
        assert len(voters) == 7
        for node in voters:
            copy_folder(node, tmp_path / f"old-{node.index}")
        old_cluster_folder = copy_cluster_folder(cluster, tmp_path / "cluster", with_members=True)
        acknowledged = simulation.observe(CASE.batch(0), id="0")
        before = simulation.run(6).load()
        await_frontier(cluster, *(node for node in cluster.nodes if node not in voters))
        cut_power(voters)
        for node in voters:
            node.dir.rename(cluster.dir / f"newest-{node.index}")
            put_back(node, tmp_path / f"old-{node.index}")
            node.arguments += ["--cluster", old_cluster_folder]
        start(voters)
        await_old_copies(cluster, voters[0])

        cut_power(voters)
        for node in voters:
            put_back(node, cluster.dir / f"newest-{node.index}")
        start(voters)
        cluster.wait()
        assert simulation.observe(CASE.batch(0), id="0") == acknowledged
        assert_same_bits(simulation.read(), before)


def test_two_of_three_voters_go_back_only_through_a_restore(tmp_path):
    with stratus.LocalCluster(3, threads=1) as cluster:
        simulation = cluster.simulation("cycle", nudging(), CASE.initial)
        before = simulation.run(3).load()
        settle(cluster)
        *copied, off = cluster.nodes
        off.kill()
        for node in copied:
            copy_folder(node, tmp_path / str(node.index))
        simulation.run(6)
        # A node that is stopped saves the frontier at once.
        for node in copied:
            node.stop()
        for node in copied:
            put_back(node, tmp_path / str(node.index))
        start(cluster.nodes)
        await_old_copies(cluster, off)

        cut_power(cluster.nodes)
        for node in cluster.nodes:
            assert restore(node).returncode == 0
        start(cluster.nodes)
        cluster.wait()
        assert_same_bits(cluster.open("cycle").read(), before)


def test_a_node_that_was_off_keeps_its_later_work_from_copies_that_have_gone_on(tmp_path):
    with stratus.LocalCluster(3, machines=2, threads=1) as cluster:
        simulation = cluster.simulation("cycle", nudging(), CASE.initial)
        voters = voting(cluster)
        (newer,) = (node for node in cluster.nodes if node not in voters)
        for node in voters:
            copy_folder(node, tmp_path / str(node.index))
        simulation.observe(CASE.batch(0), id="0")
        simulation.run(3)
        await_progress(cluster, newer)
        cut_power(cluster.nodes)
        records = (newer.dir / "records").read_bytes()
        shutil.rmtree(cluster.dir / "members")
        for node in voters:
            put_back(node, tmp_path / str(node.index))
        start(voters)
        cluster.wait()

        newer.start()
        eventually(lambda: "empty no folder" in complaint(newer) or newer.health() == 200)
        assert "this node has committed work" in complaint(newer)
        assert (newer.dir / "records").read_bytes() == records
        newer.wipe()
        newer.start()
        cluster.wait()


def test_nothing_is_declared_while_newer_machines_are_off(tmp_path):
    with stratus.LocalCluster(3, threads=1) as cluster:
        simulation = cluster.simulation("cycle", nudging(), CASE.initial)
        old, emptied, lagging = first = list(cluster.nodes)
        copy_folder(old, tmp_path / "old")
        lagging.kill()
        newer = [cluster.add_node() for _ in range(4)]
        eventually(lambda: len(voting(cluster)) == 6)
        before = simulation.run(3).load()
        await_frontier(cluster, old)
        cut_power(cluster.nodes)
        put_back(old, tmp_path / "old")
        emptied.wipe()
        # With a cluster folder that knows nothing, a voter offers a code.
        lagging.arguments += ["--cluster", copy_cluster_folder(cluster, tmp_path / "cluster")]
        lagging.start()
        voters, said = waits_for(lagging, old, emptied)
        code = said.split("declare-lost URL ")[1].split()[0]
        start(first)
        eventually(lambda: "no log that answers has it" in complaint(lagging))
        # Not even the operator's word that the newer machines are gone is taken.
        refusal = declare_lost(cluster, lagging, code, *voters, gone=[emptied, *newer])
        assert "no log that answers has it" in refusal
        assert_unavailable(cluster, lagging)

        start(newer)
        cluster.wait()
        assert_same_bits(simulation.read(), before)


def test_a_rescue_reports_the_commits_that_its_only_survivor_had_missed(tmp_path):
    with stratus.LocalCluster(3, threads=1) as cluster:
        *destroyed, survivor = cluster.nodes
        cluster.archive.set(tmp_path)
        simulation = cluster.simulation("cycle", nudging(), CASE.initial)
        simulation.run(3)
        settle(cluster)
        survivor.kill()
        simulation.observe(CASE.batch(0), id="missed")
        simulation.run(6)
        eventually(lambda: cluster.archive.status()["is_current"])
        await_frontier(cluster, destroyed[0])
        cut_power(destroyed)
        for node in destroyed:
            shutil.rmtree(node.dir)
        survivor.start()
        eventually(lambda: "1 of 3 voters answer" in complaint(survivor))
        report, _ = rescue(cluster)
        assert "cycle: the newest commit is 3, and 0 batches" in report
        assert "committed entries of the log, which this ledger lacks" in report
        assert "LOST: cycle is archived up to commit 6" in report
