"""All machines lose power at once, under load, and nothing that was confirmed is lost."""

import os
import re
import secrets
import time
from collections.abc import Callable
from pathlib import Path
from random import Random

import pytest

import stratus
from cluster.voting import wait_for_one_declaration
from power_cut import workload
from power_cut.supply import PowerSupply
from stratus.local.node import LocalNode

#: Turns a cluster that never recovers into a failure. It is no claim about speed.
PROGRESS_TIMEOUT_S = 90
#: A power cut is no damage, so a node that logs one of these has lost something that it flushed.
ALARM = re.compile("(?:log is damaged|panicked|ledger differs).*")
#: The numbers of machines and of lost disks at which docs/consensus.md asks for an operator.
NEED_A_DECLARATION = {(3, 1), (5, 2)}


def wait_until(what: str, condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + PROGRESS_TIMEOUT_S
    while not condition():
        assert time.monotonic() < deadline, f"timed out waiting until {what}"
        time.sleep(0.02)


def start_all(cluster: stratus.LocalCluster) -> None:
    for node in cluster.nodes:
        node.spawn(found=False)


def declare(cluster: stratus.LocalCluster, lost: list[LocalNode]) -> None:
    for node in cluster.nodes:
        node.wait_to_listen()
    survivor = next(node for node in cluster.nodes if node not in lost)
    wait_for_one_declaration(cluster, survivor, *lost)


def check_recovery(cluster: stratus.LocalCluster, clients: workload.Clients) -> None:
    """Checks that all confirmed data is present, and that the simulation continues."""

    def have_all_joined() -> bool:
        for node in cluster.nodes:
            alarms = ALARM.findall(node.log.read_text())
            assert not alarms, f"node {node.index} logged: {alarms[0]}"
            assert node.running, f"node {node.index} has exited; see {node.log}"
        return all(node.health() == 200 for node in cluster.nodes)

    wait_until("every node has joined", have_all_joined)
    sim = cluster.open("forecast")
    history = sim.history(0)
    listed = {ack.id: ack for ack in history.batches}
    assert [ack for id, ack in clients.acks.items() if listed.get(id) != ack] == []
    digests = {commit.iteration: commit.digest for commit in history.commits}
    assert [k for k, digest in clients.digests.items() if digests.get(k) != digest] == []
    newest = max(clients.digests)
    further = max([newest, *(ack.first_iteration for ack in history.batches)]) + 1
    sim.run(further, timeout_s=PROGRESS_TIMEOUT_S)
    sim.read(newest).load()


def check_against_the_reference(sim: stratus.Simulation) -> None:
    last = sim.status()["until"] + 1
    sim.run(last, timeout_s=PROGRESS_TIMEOUT_S)
    history = sim.history(0)
    batches = [(ack.first_iteration, workload.batch(ack.id)) for ack in history.batches]
    expected = stratus.reference(workload.model, workload.initial_state(), batches, until=last)
    assert [commit.digest for commit in history.commits[1:]] == expected.attrs["digests"]
    assert (sim.read(last).t.values == expected.t.values).all()


def cut_power_repeatedly(
    folder: Path, seed: int, nodes: int, cuts: int, lost_disks: int, *, is_large: bool = False
) -> None:
    """The first cut, and half of the others, lose everything that was not flushed.

    A large node has two disks, I/O threads and a pipelined writer.
    """
    print(f"seed {seed}")
    random, clients = Random(seed), workload.Clients()
    power = PowerSupply(folder, random)

    def configure(node: LocalNode) -> None:
        power.connect(node)
        node.arguments += ["--data-dir", str(node.dir / "second")] if is_large else []

    options = {
        "threads": 4 if is_large else 1,
        "configure": configure,
        "timeout_s": PROGRESS_TIMEOUT_S,
    }
    with stratus.LocalCluster(nodes, folder / "cluster", **options) as cluster:
        sim = cluster.simulation("forecast", workload.model, workload.initial_state())
        sim.run(1)
        assert power.writes > 0, "journal.c does not intercept the calls that the nodes write with"
        # These clients give up at once, so that they can be stopped while the cluster is down.
        impatient = stratus.connect(cluster.dir, timeout_s=0.5).open("forecast")
        for cut in range(cuts):
            acks, commits = len(clients.acks), len(clients.digests)
            with clients.running(impatient):
                wait_until("a batch is confirmed", lambda n=acks: len(clients.acks) > n)
                wait_until("a commit is confirmed", lambda n=commits: len(clients.digests) > n)
                time.sleep(random.uniform(0, 0.5))
                power.fail_after(random.randrange(200))
                power.cut(cluster.nodes, loses_all=cut % 2 == 0)
            for node in (lost := random.sample(cluster.nodes, lost_disks * random.randrange(2))):
                node.wipe()
            if random.random() < 0.5:
                power.fail_after(random.randrange(40 * nodes))
                start_all(cluster)
                power.cut(cluster.nodes, loses_all=random.random() < 0.5)
            start_all(cluster)
            if (nodes, len(lost)) in NEED_A_DECLARATION:
                declare(cluster, lost)
            check_recovery(cluster, clients)
            assert not power.early_flushes, "a file was relied on before its name was flushed"
            if lost_disks:
                sim.cancel()
                cluster.wait()
                wait_until("all is repaired", lambda: not cluster.status()["lacking_copies"])
        check_against_the_reference(sim)
    print(f"undone: {dict(power.undone)}")
    assert {"records", "raft.redb"} <= set(power.undone), "a file's writes were not intercepted"


def test_power_cuts_lose_nothing_that_was_confirmed(tmp_path: Path) -> None:
    cut_power_repeatedly(tmp_path.resolve(), seed=1, nodes=5, cuts=6, lost_disks=0)


def test_power_cuts_lose_nothing_on_large_nodes(tmp_path: Path) -> None:
    cut_power_repeatedly(tmp_path.resolve(), seed=3, nodes=3, cuts=4, lost_disks=0, is_large=True)


@pytest.mark.parametrize("nodes", [3, 4])
def test_power_cuts_that_also_destroy_a_disk_lose_nothing(tmp_path: Path, nodes: int) -> None:
    cut_power_repeatedly(tmp_path.resolve(), seed=2, nodes=nodes, cuts=4, lost_disks=1)


@pytest.mark.soak
@pytest.mark.parametrize(("nodes", "lost_disks"), [(3, 0), (3, 1), (5, 0), (5, 2), (6, 2)])
def test_many_power_cuts_lose_nothing(tmp_path: Path, nodes: int, lost_disks: int) -> None:
    """`STRATUS_SEED` repeats the random choices. It cannot repeat the processes' timing."""
    seed = int(os.environ.get("STRATUS_SEED", secrets.randbits(32)))
    cut_power_repeatedly(tmp_path.resolve(), seed, nodes, cuts=30, lost_disks=lost_disks)


def test_a_node_that_has_drained_still_says_so_after_a_cut(tmp_path: Path) -> None:
    supply = PowerSupply(tmp_path, Random(0))
    with stratus.LocalCluster(
        4, tmp_path / "cluster", threads=1, configure=supply.connect
    ) as cluster:
        node = cluster.nodes[3]
        node.stop(drain=True)
        supply.cut(cluster.nodes, loses_all=True)
        assert (node.dir / "drained").exists()
