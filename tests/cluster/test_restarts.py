"""Stopping, killing and restarting nodes costs time, and nothing else."""

import shutil
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import stratus
from cluster.cases import Case, assert_same_bits, eventually, nudging, observe
from cluster.voting import await_demotion
from fuzz import extremes
from stratus import binary
from stratus.client import lease

CASE = Case((10, 90, 110))


def script(cluster):
    """A typical user's script, which is safe to run again after any failure."""
    simulation = cluster.simulation("cycle", nudging(lifetime=50), CASE.initial)
    sent = [observe(simulation, CASE.batch(n, 5000), f"radar-{n}") for n in range(3)]
    simulation.run(until=50)
    return simulation, sent


def test_killing_every_node_in_mid_cycle_loses_nothing(tmp_path):
    model = nudging(lifetime=50)
    with stratus.LocalCluster(5, tmp_path) as cluster:
        # The run resumes with the cluster, and must not expire the commit that is read then.
        simulation = cluster.simulation("cycle", model, CASE.initial, retention=300)
        sent = [observe(simulation, CASE.batch(0, 20_000), "first")]
        simulation.run(until=300, wait=False)
        simulation.wait(10)
        sent.append(observe(simulation, CASE.batch(1, 5000), "in mid-cycle"))
        before = simulation.history().commits
        for node in cluster.nodes:
            node.pause()
        for node in cluster.nodes:
            node.kill()
        assert before[-1].iteration < 300

    with stratus.LocalCluster(dir=tmp_path) as cluster:
        simulation = cluster.simulation("cycle", model, CASE.initial)
        assert simulation.committed >= before[-1].iteration
        assert simulation.read(before[-1].iteration).stratus_digest == before[-1].digest
        assert simulation.history().batches == [ack for ack, _ in sent]
        simulation.run(until=300)
        assert_same_bits(simulation.read(300), CASE.expected(model, sent, 300))


def test_running_a_finished_script_again_changes_nothing(tmp_path):
    with stratus.LocalCluster(3, tmp_path) as cluster:
        simulation, sent = script(cluster)
        first = [ack for ack, _ in sent], simulation.history(), simulation.status()
        urls = [node.url for node in cluster.nodes]
    with stratus.LocalCluster(3, tmp_path) as cluster:
        simulation, sent = script(cluster)
        assert ([ack for ack, _ in sent], simulation.history(), simulation.status()) == first
        assert [node.url for node in cluster.nodes] == urls
        assert_same_bits(simulation.read(), CASE.expected(nudging(lifetime=50), sent, 50))


def test_a_client_waits_out_the_death_of_every_node():
    with stratus.LocalCluster(3) as cluster, ThreadPoolExecutor() as pool:
        for node in cluster.nodes:
            node.kill()
        running = pool.submit(script, cluster)
        for node in cluster.nodes:
            node.start()
        simulation, sent = running.result()
        assert_same_bits(simulation.read(), CASE.expected(nudging(lifetime=50), sent, 50))


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_a_client_and_its_lazy_dataset_outlive_the_node_that_it_connected_to(fault):
    with stratus.LocalCluster(4) as cluster:
        client = stratus.connect(cluster.nodes[0].url, cluster.token)
        simulation = client.simulation("cycle", nudging(), CASE.initial)
        sent = [observe(simulation, CASE.batch(0), "before")]
        simulation.run(3)
        lazy = simulation.read(3)
        getattr(cluster.nodes[0], fault)()
        assert_same_bits(lazy, CASE.expected(nudging(), sent, 3))
        sent += [observe(simulation, CASE.batch(n), f"after-{n}") for n in range(1, 6)]
        simulation.run(8)
        assert_same_bits(simulation.read(8), CASE.expected(nudging(), sent, 8))


@pytest.mark.parametrize("drain", [True, False], ids=["drained", "stopped"])
def test_restarting_every_node_in_turn_changes_no_bit_and_fails_no_call(drain):
    model, restarted = nudging(), threading.Event()
    with stratus.LocalCluster(6) as cluster, ThreadPoolExecutor() as pool:
        simulation = cluster.simulation("cycle", model, CASE.initial)
        sent, seen = [], {}

        def feed():
            while not restarted.is_set():
                sent.append(observe(simulation, CASE.batch(len(sent)), f"radar-{len(sent)}"))
                simulation.run(3 * len(sent))

        def read():
            while not restarted.wait(0.05):
                state = simulation.read()
                seen[state.stratus_iteration] = state.load()

        clients = [pool.submit(feed), pool.submit(read)]
        try:
            for node in cluster.nodes:
                simulation.wait(simulation.committed + 2, timeout_s=cluster.timeout_s)
                node.stop(drain=drain)
                node.start()
                cluster.wait()
        finally:
            restarted.set()
            for client in clients:
                client.result()
        seen[3 * len(sent)] = simulation.read().load()

    iterations = sorted(seen)
    for iteration in {*iterations[:: -(-len(iterations) // 8)], iterations[-1]}:
        assert_same_bits(seen[iteration], CASE.expected(model, sent, iteration))


def test_the_leader_may_die_as_soon_as_a_restarted_voter_says_that_it_is_healthy():
    with stratus.LocalCluster(3) as cluster:
        simulation = cluster.simulation("cycle", nudging(), CASE.initial)
        for until in range(1, 4):
            leader = eventually(lambda: leading(cluster))
            other = next(node for node in cluster.nodes if node is not leader)
            other.kill()
            other.start()
            other.wait()
            leader.kill()
            simulation.run(until)
            leader.start()
            cluster.wait()


@pytest.mark.parametrize("attempt", range(3))
def test_most_of_the_voters_can_drain_at_once_the_leader_among_them(attempt):
    with stratus.LocalCluster(7) as cluster, ThreadPoolExecutor() as pool:
        _, sent = script(cluster)
        known = sorted(cluster.status()["nodes"], key=lambda node: (node["leader"], node["voter"]))
        leaving = [node for node in cluster.nodes if node.url in [n["url"] for n in known[-3:]]]
        list(pool.map(lambda node: node.stop(drain=True), leaving))
        simulation = cluster.open("cycle")
        simulation.run(55)
        assert_same_bits(simulation.read(), CASE.expected(nudging(lifetime=50), sent, 55))


def test_a_node_with_nobody_to_hand_over_to_says_to_keep_its_folder():
    with stratus.LocalCluster(2) as cluster:
        _, sent = script(cluster)
        node = cluster.nodes[1]
        with pytest.warns(UserWarning, match="without draining"):
            node.stop(drain=True)
        assert node.returncode == binary.NOT_DRAINED
        assert "Keep this node's folder" in node.log.read_text()
        node.start()
        cluster.wait()
        simulation = cluster.open("cycle")
        simulation.run(55)
        assert_same_bits(simulation.read(), CASE.expected(nudging(lifetime=50), sent, 55))


def test_an_ordered_drain_outlasts_a_restart():
    with stratus.LocalCluster(3, threads=1) as cluster:
        first, _, leaving = cluster.nodes
        admin, id = stratus.connect(first.url, cluster.token, discover=False), leaving.id
        leaving.kill()
        admin.drain(id)
        leaving.spawn(found=False)
        eventually(lambda: not leaving.running)
        assert leaving.returncode == 0
        admin.simulations()
        assert id not in [node["id"] for node in admin.status()["nodes"]]


def test_a_node_that_has_not_joined_does_not_claim_to_be_drained():
    with stratus.LocalCluster(3) as cluster:
        for node in cluster.nodes:
            node.kill()
        node.start()
        with pytest.warns(UserWarning, match="without draining"):
            node.stop(drain=True)
        assert node.returncode == binary.NOT_DRAINED


@pytest.mark.parametrize("is_ordered", [False, True], ids=["signalled", "ordered"])
def test_a_drain_that_is_interrupted_says_to_keep_the_folder(is_ordered):
    with stratus.LocalCluster(6, threads=1) as cluster:
        # With half of the machines down, a drain waits for them.
        for voters in 5, 4:
            await_demotion(cluster, cluster.nodes[voters].kill, voters=voters)
        cluster.nodes[3].kill()
        eventually(lambda: [it["status"] for it in cluster.status()["nodes"]].count("down") == 3)
        leaving = cluster.nodes[2]
        admin = stratus.connect(leaving.url, cluster.token, discover=False)
        if is_ordered:
            admin.drain(leaving.id)
            admin.simulations()
        else:
            leaving.signal(signal.SIGTERM)
            eventually(lambda: "draining" in leaving.log.read_text())
        leaving.stop()
        assert leaving.returncode == binary.NOT_DRAINED
        assert "Keep this node's folder" in leaving.log.read_text()


def test_a_node_that_has_not_heard_of_its_drain_does_not_claim_to_be_drained():
    with stratus.LocalCluster(3, threads=1) as cluster:
        leaving = cluster.nodes[2]
        id = leaving.id
        leaving.kill()
        cluster.drain(id)
        for node in cluster.nodes:
            node.kill()
        leaving.start()
        leaving.stop()
        assert leaving.returncode == -signal.SIGINT


def test_an_interrupted_node_hands_its_work_over_and_ends_by_the_signal():
    with stratus.LocalCluster(3, threads=1) as cluster:
        node = cluster.nodes[2]
        own = stratus.connect(node.url, cluster.token, discover=False)
        sim = own.simulation("forecast", nudging(), CASE.initial, priority=1)
        sim.run(1_000_000, wait=False)
        sim.wait(1)
        node.stop()
        assert node.returncode == -signal.SIGINT
        assert "handing over its work" in node.log.read_text()
        node.start()
        node.wait()
        sim.cancel()
        assert_same_bits(sim.read(newest := sim.committed), CASE.expected(nudging(), [], newest))


def leading(cluster):
    addresses = [node["address"] for node in cluster.status()["nodes"] if node["leader"]]
    return next((node for node in cluster.nodes if node.address in addresses), None)


def test_a_client_of_a_folder_outlives_every_node_that_it_knew():
    with stratus.LocalCluster(3) as cluster:
        client, first = stratus.connect(cluster.dir), list(cluster.nodes)
        for node in first:
            cluster.add_node()
            node.stop(drain=True)
        assert client.url in [node.url for node in cluster.nodes if node not in first]


def test_a_copy_of_a_stopped_cluster_restores_it(tmp_path):
    live, backup = tmp_path / "live", tmp_path / "backup"
    with stratus.LocalCluster(3, live) as cluster:
        _, sent = script(cluster)
    shutil.copytree(live, backup)
    with stratus.LocalCluster(3, live) as cluster:
        cluster.open("cycle").delete()
    shutil.rmtree(live)
    backup.rename(live)
    with stratus.LocalCluster(3, live) as cluster:
        state = cluster.open("cycle").read()
        assert_same_bits(state, CASE.expected(nudging(lifetime=50), sent, 50))


@pytest.mark.parametrize("is_marked", [True, False])
def test_a_restored_cluster_ignores_a_folder_that_is_newer_than_the_backup(tmp_path, is_marked):
    with stratus.LocalCluster(3) as cluster:
        copies = {node: tmp_path / str(node.index) for node in cluster.nodes}
        for node in copies:
            node.stop()
        for node, copy in copies.items():
            shutil.copytree(node.dir, copy)
            node.start()
        added = cluster.add_node()
        for node in cluster.nodes:
            node.stop()
        if not is_marked:
            # Otherwise the voters would learn from it that they are old copies, and wait.
            shutil.rmtree(cluster.dir / "members")
        for node, copy in copies.items():
            shutil.rmtree(node.dir)
            if is_marked:
                command = [sys.executable, "-m", "stratus", "restore", "--name", "first"]
                subprocess.run([*command, "--from", copy, node.dir], check=True)
            else:
                shutil.copytree(copy, node.dir)
        for node in copies:
            node.start()
        cluster.wait()

        added.start()
        while "restored from a backup" not in added.log.read_text():
            assert added.health() != 200
        assert len(cluster.status()["nodes"]) == 3
        added.wipe()
        added.start()
        added.wait()


def test_the_most_statistics_with_the_largest_sums_are_stored_and_recovered(tmp_path):
    form = extremes.Form(dimensions=1, statistics=extremes.MAX_FIELDS)
    batch = form.batch([8], rows=100_000, quanta=extremes.MAX_QUANTA)
    with stratus.LocalCluster(nodes=3, dir=tmp_path, timeout_s=20) as cluster:
        simulation = cluster.simulation("wide", form.model(), {"c000": np.zeros(8)})
        simulation.observe(batch)
        simulation.run(1)
    with stratus.LocalCluster(nodes=3, dir=tmp_path) as cluster:
        cluster.open("wide").run(2)
        sums = cluster.open("wide").statistics().to_array()
    assert sums.shape == (extremes.MAX_FIELDS, 2)
    assert np.allclose(sums, batch["o000"].to_numpy().sum())


def test_a_lazy_dataset_outlives_repeated_restarts_of_the_cluster_within_one_read(monkeypatch):
    case, pin, restarts = Case(), lease.pin, iter(range(3))

    def restart():
        if next(restarts, None) is not None:
            for node in cluster.nodes:
                node.kill()
            for node in cluster.nodes:
                node.start()

    def pin_and_restart(*arguments):
        pinned = pin(*arguments)
        restart()
        return pinned

    with stratus.LocalCluster(3, threads=1) as cluster:
        sim = cluster.simulation("s", nudging(), case.initial)
        expected = sim.run(3).load()
        monkeypatch.setattr(lease, "pin", pin_and_restart)
        assert_same_bits(sim.read(3), expected)


def test_a_drain_does_not_wait_for_an_iteration_that_takes_hours():
    model = stratus.Model(state={"n": "f8", "t": "f8"}, cross_check=False)

    @model.aggregate
    def aggregate(cell, total):
        if cell.n > 0:
            for _ in range(100_000_000):
                cell.t = 3.9 * cell.t * (1 - cell.t)
        cell.n += 1

    initial = {"n": np.zeros((200, 200)), "t": np.full((200, 200), 0.3)}
    with stratus.LocalCluster(3, threads=1) as cluster:
        simulation, leaving = cluster.simulation("slow", model, initial), cluster.nodes[1]
        first = simulation.run(1).load()
        simulation.run(2, wait=False)
        leaving.signal(signal.SIGTERM)
        eventually(lambda: not leaving.running)
        assert leaving.returncode == 0
        assert_same_bits(simulation.read(), first)
