"""A local cluster's processes, ports and folder."""

import json
import os
import pickle
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
import pytest

import stratus
from cluster.cases import Case, eventually, nudging

HOLD_A_CLUSTER = """
import os, sys, time, stratus
cluster = stratus.LocalCluster(3, sys.argv[1])
cluster.nodes[1].pause()
if os.fork() == 0:
    sys.stdin.read()
    os._exit(0)
print("ready", flush=True)
time.sleep(900)
"""


def processes_in(folder):
    everyone = psutil.process_iter(["cmdline"])
    return [p for p in everyone if f"{folder}/nodes" in " ".join(p.info["cmdline"] or ())]


def command(*arguments, **options):
    words = [sys.executable, "-m", "stratus", *map(str, arguments)]
    return subprocess.run(words, capture_output=True, text=True, **options)


def test_each_node_is_a_process_with_its_own_folder_on_loopback(cluster):
    assert len({node.pid for node in cluster.nodes}) == len({n.dir for n in cluster.nodes}) == 4
    low, high = map(int, Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split())
    for node in cluster.nodes:
        sockets = psutil.Process(node.pid).net_connections()
        listening = {tuple(s.laddr) for s in sockets if s.status == psutil.CONN_LISTEN}
        assert listening == {("127.0.0.1", node.port), ("127.0.0.1", node.http_port)}
        assert not low <= node.port <= high
        assert cluster.token not in " ".join(psutil.Process(node.pid).cmdline())
    assert "simulated" in repr(cluster)


@pytest.mark.parametrize(("nodes", "machines", "voters"), [(3, 3, 3), (8, 4, 4), (8, 8, 7)])
def test_ready_means_that_all_have_joined_and_the_voters_are_in_place(nodes, machines, voters):
    with stratus.LocalCluster(nodes, machines=machines) as cluster:
        known = cluster.status()["nodes"]
    assert [node["status"] for node in known] == ["up"] * nodes
    assert len({node["machine"] for node in known if node["voter"]}) == voters


def test_leaving_the_block_by_an_error_leaves_no_process_or_folder():
    with pytest.raises(ZeroDivisionError), stratus.LocalCluster(3) as cluster:  # noqa: PT012
        cluster.nodes[2].pause()
        assert len(processes_in(cluster.dir)) == 3
        raise ZeroDivisionError
    assert not processes_in(cluster.dir)
    assert not cluster.dir.exists()
    with pytest.raises(stratus.UnavailableError, match="closed"):
        cluster.status()


def test_killing_python_leaves_no_process_though_a_forked_child_lives_on(tmp_path):
    words = [sys.executable, "-c", HOLD_A_CLUSTER, tmp_path]
    with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as python:
        assert python.stdout.readline() == b"ready\n"
        assert len(processes_in(tmp_path)) == 3
        os.kill(python.pid, signal.SIGKILL)
        eventually(lambda: not processes_in(tmp_path))
    with stratus.LocalCluster(dir=tmp_path) as cluster:
        assert len(cluster.nodes) == 3


def test_a_node_that_cannot_start_is_reported_with_its_log_and_can_be_tried_again(tmp_path):
    def spoil(node):
        node.arguments = ["--no-such-option"] if node.index == 2 else []

    with pytest.raises(stratus.LaunchError, match=r"(?s)Node 2 exited.*no-such-option"):
        stratus.LocalCluster(3, tmp_path, configure=spoil)
    assert not processes_in(tmp_path)
    stratus.LocalCluster(3, tmp_path).close()


def test_clusters_that_start_at_once_get_ports_of_their_own():
    with ThreadPoolExecutor() as pool:
        clusters = list(pool.map(lambda _: stratus.LocalCluster(2), range(4)))
    ports = [p for each in clusters for node in each.nodes for p in (node.port, node.http_port)]
    for each in clusters:
        each.close()
    assert len(set(ports)) == 16


def test_a_running_cluster_cannot_be_started_twice(cluster):
    with pytest.raises(stratus.LaunchError, match=r"already running.*`close\(\)`"):
        stratus.LocalCluster(dir=cluster.dir)
    assert len(stratus.connect(cluster.dir).status()["nodes"]) == 4


def test_a_node_added_on_its_own_address_comes_back_with_the_rest(tmp_path):
    with stratus.LocalCluster(2, tmp_path) as cluster:
        added = cluster.add_node(ip="127.0.0.9")
        assert added.id is not None
    with stratus.LocalCluster(dir=tmp_path) as cluster:
        assert added.address in [node["address"] for node in cluster.status()["nodes"]]


def test_handles_and_datasets_can_be_sent_to_other_processes(cluster, name):
    simulation = cluster.simulation(name, nudging(), Case().initial)
    copies = pickle.loads(pickle.dumps((cluster, simulation, simulation.read())))
    assert copies[0].open(name).id == copies[1].id == simulation.id
    assert (copies[2].t == Case().initial["t"]).all()


def test_up_leaves_a_cluster_running_until_down(tmp_path):
    try:
        started = command("up", "--nodes", 3, cwd=tmp_path)
        assert "simulated" in started.stdout, started.stderr
        status = json.loads(command("status", "--json", cwd=tmp_path).stdout)
        assert [node["status"] for node in status["nodes"]] == ["up"] * 3
        assert "3 nodes on 3 machines" in command("status", cwd=tmp_path).stdout
    finally:
        stopped = command("down", cwd=tmp_path)
    assert stopped.stdout == "Stopped 3 nodes.\n"
    assert not processes_in(tmp_path / "stratus-cluster")
    assert command("down", cwd=tmp_path).returncode == 0
