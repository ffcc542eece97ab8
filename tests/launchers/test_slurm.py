"""A private Slurm, with a slurmd on an address of its own for each machine."""

import getpass
import os
import socket
import subprocess
import sys
import tempfile
from pathlib import Path

import psutil
import pytest

import stratus
from cluster.cases import eventually
from launchers import NETWORK, cycle
from stratus.folder import ClusterFolder
from stratus.local import ports

pytestmark = pytest.mark.launchers

MACHINES = [f"m{number}" for number in range(1, 8)]
CONFIGURATION = """
ClusterName=test
SlurmctldHost={host}(127.0.0.1)
SlurmctldPort={port}
SlurmUser={user}
SlurmdUser={user}
AuthInfo=socket={home}/munge.socket
StateSaveLocation={home}/state
SlurmdSpoolDir={home}/%n
SlurmctldPidFile={home}/controller.pid
SlurmdPidFile={home}/%n.pid
ProctrackType=proctrack/linuxproc
SelectType=select/linear
SlurmdParameters=config_overrides
SlurmdTimeout=10
TopologyPlugin=topology/tree
MailProg=/bin/true
PartitionName=all Nodes=ALL Default=YES
"""


class Slurm:
    def __init__(self, home, machines):
        self.home, self.machines, self.daemons = home, machines, {}
        self.environment = os.environ | {"SLURM_CONF": str(home / "slurm.conf")}
        self.port, _, controller, *slurmds = ports.claim(home, 3 + len(machines), ())
        host = socket.gethostname()
        text = CONFIGURATION.format(host=host, port=controller, user=getpass.getuser(), home=home)
        for number, (machine, port) in enumerate(zip(machines, slurmds, strict=True), 2):
            text += (
                f"NodeName={machine} NodeHostname={host} NodeAddr={NETWORK}.{number} Port={port}\n"
            )
        (home / "slurm.conf").write_text(text)
        leaves = [f"SwitchName=leaf{n} Nodes={','.join(machines[n::3])}\n" for n in range(3)]
        (home / "topology.conf").write_text("".join(leaves) + "SwitchName=top Switches=leaf[0-2]\n")

    def start(self):
        self.run("mungekey", "--create", "--keyfile=munge.key")
        files = [f"--{kind}-file={self.home}/munge.{kind}" for kind in ("key", "pid", "seed")]
        self.spawn("munge", "munged", "-Ff", f"--socket={self.home}/munge.socket", *files)
        eventually((self.home / "munge.socket").exists)
        self.spawn("controller", "slurmctld", "-D")
        for machine in self.machines:
            self.spawn(machine, "slurmd", "-D", "-N", machine)
        eventually(lambda: self.run("sinfo", "-h", "-o", "%D %t") == f"{len(self.machines)} idle")

    def spawn(self, name, *command):
        with (self.home / f"{name}.log").open("w") as log:
            self.daemons[name] = subprocess.Popen(
                command, env=self.environment, stdout=log, stderr=log
            )

    def run(self, *command, **options):
        options |= {"env": self.environment, "cwd": self.home, "text": True}
        return subprocess.check_output(command, **options).strip()

    def submit(self, folder, machines, *command, sbatch=()):
        """Submits the script that `stratus slurm script` prints, edited as a user would."""
        options = ["-n", str(len(machines)), "--cluster", folder, "--scratch", folder / "disks"]
        script = self.run(sys.executable, "-m", "stratus", "slurm", "script", *options, *command)
        script = script.replace(" slurm start ", f" slurm start --port {self.port} ")
        where = [f"--nodelist={','.join(machines)}", f"--output={folder.parent}/job-%j.log"]
        return self.run("sbatch", "--parsable", *where, *sbatch, input=script)

    def await_end(self, job):
        eventually(lambda: not self.run("squeue", "-h", "-j", job))
        return self.run("squeue", "-h", "-t", "all", "-j", job, "-o", "%T")

    def cut_power(self, machine):
        """Step daemons leave their slurmd's tree, so they are found through their tasks."""
        wanted = {"SLURM_CONF": self.environment["SLURM_CONF"], "SLURMD_NODENAME": machine}
        everyone = psutil.process_iter(["environ"])
        tasks = [p for p in everyone if wanted.items() <= (p.info["environ"] or {}).items()]
        steps = {p.ppid() for p in tasks if p.parent().name() == "slurmstepd"}
        cycle.kill_tree(self.daemons[machine].pid, *steps)

    def stop(self):
        if "controller" in self.daemons:
            self.run("scancel", "--me")
            eventually(lambda: not self.run("squeue", "-h", "-t", "running"))
        for daemon in reversed(self.daemons.values()):
            daemon.terminate()
            daemon.wait()


@pytest.fixture
def slurm(request):
    # A socket's path must be short, and pytest's are not.
    with tempfile.TemporaryDirectory(prefix="slurm-") as home:
        slurm = Slurm(Path(home), getattr(request, "param", MACHINES))
        try:
            slurm.start()
            yield slurm
        finally:
            slurm.stop()


def connect(folder):
    eventually(lambda: ClusterFolder(folder).read().get("formed"))
    return stratus.connect(folder)


def test_a_cycle_survives_a_crashed_node_and_a_lost_machine(slurm, tmp_path):
    folder = tmp_path / "cluster"
    job = slurm.submit(folder, MACHINES[:5])
    cluster = connect(folder)
    simulation = cycle.start(cluster)
    racks = {node["machine"]: node["rack"] for node in cluster.status()["nodes"]}
    assert racks == {machine: f"leaf{n % 3}" for n, machine in enumerate(MACHINES[:5])}
    simulation.run(until=25, wait=False)
    cycle.crash_and_await_return(cluster, folder, "m1")
    simulation.run(until=40, wait=False)
    slurm.cut_power("m3")
    eventually(lambda: slurm.run("sinfo", "-h", "-n", "m3", "-o", "%t").startswith("down"))
    cycle.finish(simulation)
    assert cycle.nodes_in(folder).keys() == {"m1", "m2", "m4", "m5"}
    slurm.run("scancel", job)
    eventually(lambda: not cycle.nodes_in(folder))


def test_an_allocation_drains_into_the_next_before_its_wall_time_ends(slurm, tmp_path):
    folder = tmp_path / "cluster"
    first = slurm.submit(folder, MACHINES[:3])
    cluster = connect(folder)
    simulation = cycle.start(cluster)
    slurm.submit(folder, MACHINES[3:])
    eventually(lambda: cycle.machines(cluster, "up") == set(MACHINES))
    simulation.run(until=40, wait=False)
    slurm.run("scontrol", "update", f"JobId={first}", "TimeLimit=2")
    assert slurm.await_end(first) == "COMPLETED"
    assert cycle.nodes_in(folder).keys() == set(MACHINES[3:])
    cycle.finish(simulation)


def test_a_job_runs_its_command_and_the_next_job_finds_the_data(slurm, tmp_path):
    folder, tokens = tmp_path / "cluster", [sys.executable, "-m", "stratus", "token"]
    for verb, state in ("create", "COMPLETED"), ("revoke", "COMPLETED"), ("revoke", "FAILED"):
        job = slurm.submit(folder, MACHINES[:3], "--", *tokens, verb, "ada")
        assert slurm.await_end(job) == state
        assert not cycle.nodes_in(folder)


def test_the_task_that_has_its_arrays_id_stops_only_its_own_nodes(slurm, tmp_path):
    start = f"{sys.executable} -m stratus slurm start --port {slurm.port}"
    script = f"#!/bin/sh\nown={tmp_path}/$SLURM_ARRAY_TASK_ID\n"
    script += f"exec {start} --cluster $own --scratch $own/disks\n"
    options = ["--array=1-3", "--nodes=2", f"--output={tmp_path}/job-%j.log"]
    array = slurm.run("sbatch", "--parsable", *options, input=script)
    clusters = {task: connect(tmp_path / task) for task in "123"}
    assert slurm.run("squeue", "-h", "-j", f"{array}_3", "-o", "%A") == array
    survivors = cycle.nodes_in(tmp_path / "1")
    for task in "32":
        slurm.run("scontrol", "update", f"JobId={array}_{task}", "TimeLimit=2")
    for task in "32":
        assert slurm.await_end(f"{array}_{task}") == "COMPLETED"
        assert not cycle.nodes_in(tmp_path / task)
    assert cycle.nodes_in(tmp_path / "1") == survivors
    assert cycle.machines(clusters["1"], "up") == survivors.keys()


def test_a_cluster_that_ends_stops_no_other_in_its_allocation(slurm, tmp_path):
    start = f"{sys.executable} -m stratus slurm start --scratch {tmp_path}/disks --cluster"
    trial = f"{start} {tmp_path}/trial --port {ports.claim(tmp_path, 2, ())[0]} -- true"
    both = f"sh -c '{trial} && {sys.executable} -m stratus token create ada'"
    script = f"#!/bin/sh\nexec {start} {tmp_path}/forecast --port {slurm.port} -- {both}\n"
    job = slurm.run("sbatch", "--parsable", "--nodes=2", f"--output={tmp_path}/log", input=script)
    assert slurm.await_end(job) == "COMPLETED"


def test_a_job_ends_with_its_command_whatever_the_users_default_options(slurm, tmp_path):
    folder = tmp_path / "cluster"
    defaults = "SQUEUE_PARTITION=debug,SQUEUE_USERS=nobody,SQUEUE_STATES=PD,SCANCEL_PARTITION=debug"
    job = slurm.submit(folder, MACHINES[:2], "--", "true", sbatch=[f"--export=ALL,{defaults}"])
    assert slurm.await_end(job) == "COMPLETED"
    assert not cycle.nodes_in(folder)


@pytest.mark.parametrize("slurm", [[f"m{number}" for number in range(1, 25)]], indirect=True)
def test_three_allocations_of_eight_machines_hand_one_cluster_on(slurm, tmp_path):
    folder = tmp_path / "cluster"
    last = slurm.submit(folder, slurm.machines[:8])
    cluster = connect(folder)
    simulation = cycle.start(cluster)
    for machines in slurm.machines[8:16], slurm.machines[16:]:
        job = slurm.submit(folder, machines)
        eventually(lambda wanted=set(machines): wanted <= cycle.machines(cluster, "up"))
        slurm.run("scontrol", "update", f"JobId={last}", "TimeLimit=2")
        assert slurm.await_end(last) == "COMPLETED"
        assert cycle.nodes_in(folder).keys() == set(machines)
        last = job
    cycle.finish(simulation)
    assert len(ClusterFolder(folder).urls()) == 8


def test_a_first_job_that_lacks_a_machine_leaves_its_commits_to_the_next(slurm, tmp_path):
    folder = tmp_path / "cluster"
    with socket.create_server((f"{NETWORK}.6", slurm.port)):
        first = slurm.submit(folder, MACHINES[:5])
        eventually(lambda: len(cycle.nodes_in(folder).keys() - {"m5"}) == 4)
        cluster = stratus.connect(folder)
        eventually(lambda: len(cycle.machines(cluster, "up")) == 4)
        cycle.start(cluster)
        slurm.run("scancel", "--batch", "--signal=TERM", first)
        assert slurm.await_end(first) == "FAILED"
    eventually(lambda: not cycle.nodes_in(folder))
    slurm.submit(folder, MACHINES[:5])
    # The cluster has formed, so `connect` would not wait for Slurm to start this job.
    eventually(lambda: cycle.nodes_in(folder))
    simulation = connect(folder).open("storm")
    assert simulation.committed == 10
    cycle.finish(simulation)
