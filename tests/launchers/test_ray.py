"""A private Ray cluster, with a raylet on an address of its own for each machine."""

import secrets
import socket
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

import stratus
from cluster.cases import eventually
from launchers import NETWORK, cycle
from stratus.local import ports

pytestmark = pytest.mark.launchers

#: Ray reads its token once in a process.
TOKEN = secrets.token_hex(32)


class Ray:
    def __init__(self, home):
        self.home, self.machines = home, {}
        self.port, _, head_port = ports.claim(home, 3, ())
        self.address = f"{NETWORK}.2:{head_port}"
        self.head = [f"--port={head_port}", f"--temp-dir={home}", "--include-dashboard=false"]

    def add(self, ip):
        import ray

        role = [f"--address={self.address}"] if self.machines else ["--head", *self.head]
        command = [Path(sys.executable).with_name("ray"), "start", "--block", *role]
        command += [f"--node-ip-address={ip}", "--num-cpus=1", "--object-store-memory=100000000"]
        command += [f"--labels=rack=of-{ip}"]
        log = self.home / f"{ip}.log"
        with log.open("w") as file:
            process = self.machines[ip] = subprocess.Popen(command, stdout=file, stderr=file)
        eventually(lambda: "runtime started" in log.read_text() or process.poll() is not None)
        assert process.poll() is None, log.read_text()
        if not ray.is_initialized():
            ray.init(address=self.address, _node_ip_address=ip)

    def cut_power(self, ip):
        machine = self.machines.pop(ip)
        if machine.poll() is None:
            cycle.kill_tree(machine.pid)
        machine.wait()


@pytest.fixture
def machines(monkeypatch):
    # Ray requires a token. Without this one it would look for one in the home folder.
    monkeypatch.setenv("RAY_AUTH_MODE", "token")
    monkeypatch.setenv("RAY_AUTH_TOKEN", TOKEN)
    import ray

    monkeypatch.setenv("RAY_USAGE_STATS_ENABLED", "0")
    monkeypatch.setenv("PYTHONUNBUFFERED", "1")
    # A socket's path must be short, and pytest's are not.
    with tempfile.TemporaryDirectory(prefix="ray-") as home:
        machines = Ray(Path(home))
        try:
            for number in range(2, 6):
                machines.add(f"{NETWORK}.{number}")
            yield machines
        finally:
            ray.shutdown()
            for ip in reversed(list(machines.machines)):
                machines.cut_power(ip)


def test_a_cycle_survives_a_crashed_node_a_crashed_actor_and_a_lost_machine(machines, tmp_path):
    disks = tmp_path / "disks"
    with stratus.RayCluster(
        tmp_path / "cluster", scratch=str(disks), port=machines.port
    ) as cluster:
        assert cycle.machines(cluster, "up") == machines.machines.keys()
        assert all(it["rack"] == f"of-{it['machine']}" for it in cluster.status()["nodes"])
        simulation = cycle.start(cluster)
        simulation.run(until=20, wait=False)
        cycle.crash_and_await_return(cluster, disks, f"{NETWORK}.2")
        simulation.run(until=30, wait=False)
        cycle.crash_and_await_return(cluster, disks, f"{NETWORK}.3", lambda node: node.parent())
        simulation.run(until=40, wait=False)
        machines.cut_power(f"{NETWORK}.4")
        cycle.finish(simulation)
        machines.add(f"{NETWORK}.6")
        eventually(lambda: cycle.machines(cluster, "up") == machines.machines.keys())
    eventually(lambda: not cycle.nodes_in(disks))


def test_machines_that_ray_lists_by_host_name_get_nodes(machines, tmp_path, monkeypatch):
    import ray

    ips = {f"host-{number}": ip for number, ip in enumerate(machines.machines)}
    names = {ip: name for name, ip in ips.items()}
    listed = [it | {"NodeManagerAddress": names[it["NodeManagerAddress"]]} for it in ray.nodes()]
    look_up = socket.getaddrinfo
    monkeypatch.setattr(ray, "nodes", lambda: listed)
    monkeypatch.setattr(
        socket,
        "getaddrinfo",
        lambda host, *rest, **more: look_up(ips.get(host, host), *rest, **more),
    )
    with stratus.RayCluster(
        tmp_path / "cluster", scratch=str(tmp_path / "disks"), port=machines.port
    ) as cluster:
        assert cycle.machines(cluster, "up") == ips.keys()
        cycle.finish(cycle.start(cluster))
