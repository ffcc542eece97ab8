"""What jobs leave to each other in the cluster folder. These need neither Slurm nor Ray."""

import os
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest

import stratus
from cluster.cases import Case, eventually, nudging
from stratus.client.archive import Archive
from stratus.client.transport import Transport
from stratus.launch import deployment, slurm, supervisor
from stratus.launch.deployment import Deployment
from stratus.launch.racks import read_racks
from stratus.launch.supervisor import Supervisor
from stratus.local import ports


class Job:
    """Does what a launcher does, on machines that are loopback addresses."""

    def __init__(self, home, port, numbers):
        self.home, self.deployment, self.nodes = home, Deployment(home / "cluster"), []
        self.ips = {f"m{number}": f"127.0.9.{number}" for number in numbers}
        self.port, self.founder = port, self.deployment.enrol(self.ips, port)

    def arguments(self, machine):
        return self.deployment.arguments(machine, str(self.home / "scratch"))

    def start(self, but=()):
        for machine in (machine for machine in self.ips if machine not in but):
            words = [*self.arguments(machine), "--cluster", str(self.deployment.folder.path)]
            node = Supervisor(
                [*words, "--threads", "1"],
                found=machine == self.founder,
                is_forming=self.deployment.is_forming,
            )
            self.nodes.append((node, threading.Thread(target=node.run)))
            self.nodes[-1][1].start()
            if machine == self.founder:
                self.deployment.await_founder(lambda: None)

    def join(self):
        return self.deployment.await_joining(self.ips, lambda: None)

    def stop(self, *, drain=False):
        for node, _ in self.nodes:
            node.stop(drain=drain)
        for _, thread in self.nodes:
            thread.join()


@pytest.fixture
def submit(tmp_path):
    jobs, port = [], ports.claim(tmp_path, 2, ())[0]

    def submit(*numbers):
        jobs.append(Job(tmp_path, port, numbers))
        return jobs[-1]

    yield submit
    for job in jobs:
        job.stop()


def test_each_overlapping_job_joins_the_one_before_it(submit, monkeypatch):
    monkeypatch.setattr(deployment, "SEEDS", 2)
    last = submit(1, 2, 3)
    last.start()
    last.join().simulation("kept", nudging(), Case().initial).run(2)
    for first in 4, 7:
        job = submit(first, first + 1, first + 2)
        for machine in job.ips:
            assert any(f"{ip}:" in job.arguments(machine)[-1] for ip in last.ips.values())
        job.start()
        cluster = job.join()
        assert last.deployment.has_others(last.ips)
        last.stop(drain=True)
        last = job
    assert cluster.open("kept").run(4).stratus_iteration == 4
    assert not last.deployment.has_others(last.ips)


def test_a_first_job_that_never_had_all_its_machines_leaves_its_commits(submit, tmp_path):
    first = submit(1, 2, 3, 4)
    first.start(but=["m4"])
    cluster = stratus.connect(tmp_path / "cluster", timeout_s=300)
    eventually(lambda: sum(node["voter"] for node in cluster.status()["nodes"]) == 3)
    cluster.simulation("kept", nudging(), Case().initial).run(2)
    first.stop()
    first.deployment.leave(first.ips)
    second = submit(4, 3, 2, 1)
    assert second.founder is None
    second.start()
    assert second.join().open("kept").committed == 2
    written = [*(tmp_path / "scratch").iterdir(), tmp_path / "cluster" / "nodes.json"]
    assert not any(path.stat().st_mode & 0o077 for path in written)


def test_a_first_job_of_0_2_0_that_failed_keeps_its_node_folders(submit, tmp_path, monkeypatch):
    folder = Deployment(tmp_path / "cluster").folder
    folder.init()
    node = {"machine": "m1", "address": "127.0.9.1:1", "url": "http://127.0.9.1:2"}
    monkeypatch.setattr(Deployment, "_members", lambda *_: None, raising=False)
    folder.write({"formed": False, "disks": "stratus-old", "nodes": [node]})
    job = submit(2, 1)
    assert job.founder == "m1"
    assert "stratus-old" in job.arguments("m2")[1]


def test_of_two_first_jobs_that_start_together_only_one_founds(submit, monkeypatch):
    monkeypatch.setattr(deployment, "FOUNDING_S", 600, raising=False)
    first, later = submit(1, 2), []
    waiting = threading.Thread(target=lambda: later.append(submit(3, 4)))
    waiting.start()
    first.start()
    waiting.join()
    assert later[0].founder is None
    later[0].start()
    assert len(first.join().status()["nodes"]) >= 2
    assert {"m1", "m3", "m4"} <= {node["machine"] for node in later[0].join().status()["nodes"]}


def test_a_first_job_whose_founder_never_started_is_forgotten(submit):
    first = submit(1, 2)
    first.deployment.leave(first.ips)
    assert not first.deployment.folder.urls()
    assert submit(3, 4).founder == "m3"


def fail_under_slurm(job, monkeypatch, meanwhile):
    """Runs the Slurm launcher for a job whose last machine never joins. Returns its signals."""
    signals = []

    def signal_step(_, name):
        signals.append(name)
        job.stop(drain=name == "TERM")

    def start_step(*_, **__):
        job.start(but=list(job.ips)[-1:])
        return SimpleNamespace(poll=lambda: 0 if signals else None, wait=lambda _: 0)

    def await_joining(*_):
        Deployment.await_joining(job.deployment, list(job.ips)[:-1], lambda: None)
        meanwhile()
        raise stratus.LaunchError("no node has joined")

    monkeypatch.setenv("SLURM_JOB_ID", "1")
    monkeypatch.setenv("SLURM_JOB_NUM_NODES", str(len(job.ips)))
    monkeypatch.setattr(slurm, "_slurm_ips", lambda: job.ips)
    monkeypatch.setattr(slurm, "_signal_step", signal_step)
    step = SimpleNamespace(**vars(slurm.subprocess) | {"Popen": start_step})
    monkeypatch.setattr(slurm, "subprocess", step)
    monkeypatch.setattr(slurm.signal, "signal", lambda *_: None)
    monkeypatch.setattr(job.deployment, "await_joining", await_joining)
    options = {"scratch": "", "port": job.port, "interface": None, "drain_s": 1, "say": print}
    with pytest.raises(stratus.LaunchError, match="no node has joined"):
        slurm.serve(job.deployment, [], **options)
    return signals


def test_a_job_that_fails_drains_the_nodes_that_did_join(submit, monkeypatch):
    first = submit(1, 2, 3)
    first.start()
    cluster = first.join()
    assert fail_under_slurm(submit(4, 5), monkeypatch, lambda: None) == ["TERM"]
    eventually(lambda: {node["machine"] for node in cluster.status()["nodes"]} == set(first.ips))


def test_a_job_asks_its_nodes_to_drain_even_if_the_cluster_does_not_answer(submit, monkeypatch):
    first = submit(1, 2, 3)
    first.start()
    first.join()
    second = submit(4, 5)

    def silent(*_, **__):
        raise stratus.UnavailableError("The cluster gave no answer.")

    def fall_silent():
        monkeypatch.setattr(Transport, "send", silent)

    assert fail_under_slurm(second, monkeypatch, fall_silent) == ["TERM"]


def test_a_job_drains_if_for_lack_of_a_leader_nobody_knows_which_nodes_are_up(submit):
    first = submit(1, 2, 3)
    first.start()
    first.join()
    second = submit(4)
    second.start()
    cluster = second.join()
    first.stop()
    eventually(lambda: all(node["status"] != "up" for node in cluster.status()["nodes"]))
    assert second.deployment.has_others(second.ips)


def leave_under_slurm(job, say=print):
    """Ends a running job as the Slurm launcher does. Returns whether that succeeded."""

    def status(*_):
        statuses = [node._process.poll() for node, _ in job.nodes]
        return None if None in statuses else max(statuses)

    step = SimpleNamespace(poll=status, wait=status)
    return slurm._leave(job.deployment, job.ips, job, step, say)


@pytest.fixture
def direct_signals(monkeypatch):
    monkeypatch.setattr(slurm, "_signal_step", lambda job, name: job.stop(drain=name == "TERM"))


def running(submit, *numbers):
    job = submit(*numbers)
    job.start()
    job.join()
    return job


@pytest.mark.usefixtures("direct_signals")
def test_of_two_jobs_that_end_together_one_gets_the_whole_cluster(submit):
    machines, said = [(1, 2), (3, 4)], [[], []]
    jobs = [running(submit, *numbers) for numbers in machines]
    jobs[0].join().simulation("kept", nudging(), Case().initial).run(2)
    with ThreadPoolExecutor() as pool:
        assert all(pool.map(leave_under_slurm, jobs, [lines.append for lines in said]))
    (last,) = (it for it, lines in zip(machines, said, strict=True) if "Stopping" in lines[0])
    assert running(submit, *last).join().open("kept").committed == 2


@pytest.mark.usefixtures("direct_signals")
@pytest.mark.parametrize("was_killed", [False, True])
def test_a_job_that_ends_while_its_successor_starts_hands_over_to_it(
    submit, monkeypatch, was_killed
):
    monkeypatch.setattr(deployment, "STARTING_S", 600, raising=False)
    first = running(submit, 1, 2, *[5] * was_killed)
    if was_killed:
        running(submit, 3, 4).stop()
        nodes = first.join().status
        eventually(lambda: [it["status"] for it in nodes()["nodes"]].count("down") == 2)
    second, ask = submit(3, 4), Deployment._members
    first.join().simulation("kept", nudging(), Case().initial).run(2)

    def start_after_the_first_look(self):
        members = ask(self)
        if not second.nodes:
            second.start()
        return members

    monkeypatch.setattr(Deployment, "_members", start_after_the_first_look)
    assert leave_under_slurm(first, (said := []).append)
    assert said == ["Handing over to the other nodes."]
    assert second.join().open("kept").run(4).stratus_iteration == 4


@pytest.mark.usefixtures("direct_signals")
def test_a_job_does_not_wait_for_a_machine_that_its_successor_can_do_without(submit, monkeypatch):
    monkeypatch.setattr(deployment, "STARTING_S", 600)
    first, second = running(submit, 1, 2), submit(3, 4, 5)
    second.start(but=["m5"])
    cluster = second.deployment.await_joining(["m3", "m4"], lambda: None)
    cluster.simulation("kept", nudging(), Case().initial).run(2)
    impatient = SimpleNamespace(**vars(time) | {"sleep": lambda _: pytest.fail("it waits")})
    monkeypatch.setattr(deployment, "time", impatient)
    assert leave_under_slurm(first)
    assert cluster.open("kept").run(4).stratus_iteration == 4


@pytest.mark.usefixtures("direct_signals")
def test_the_archive_has_all_that_the_last_job_leaves_in_scratch(submit, tmp_path, monkeypatch):
    job, said, ask = running(submit, 1, 2), [], Archive.status
    (folder := tmp_path / "archive").mkdir()
    (cluster := job.join()).archive.set(folder)
    cluster.archive.wait()
    away = folder.rename(tmp_path / "away")
    digest = cluster.simulation("kept", nudging(), Case().initial).run(2).stratus_digest

    def return_after_the_first_look(self):
        status = ask(self)
        if away.exists():
            away.rename(folder)
        return status

    monkeypatch.setattr(Archive, "status", return_after_the_first_look)
    assert leave_under_slurm(job, said.append)
    assert "the archive has it all" in said[0]
    shutil.rmtree(tmp_path / "scratch")
    with stratus.LocalCluster(2, threads=1) as new:
        new.archive.restore(folder, read_only=True)
        assert new.open("kept").read(2).stratus_digest == digest


@pytest.mark.parametrize("words", [["start"], ["script", "--nodes", "2"]])
def test_no_scratch_folder_is_chosen_for_the_operator(words, tmp_path):
    command = [sys.executable, "-m", "stratus", "slurm", *words, "--cluster", tmp_path / "cluster"]
    done = subprocess.run(command, capture_output=True, text=True)
    assert ("Missing option '--scratch'" in done.stderr, [*tmp_path.iterdir()]) == (True, [])


@pytest.mark.usefixtures("direct_signals")
def test_a_job_that_cannot_hand_over_fails_and_names_its_machines(submit):
    first, _ = running(submit, 1, 2, 3), running(submit, 4)
    first.join().simulation("kept", nudging(), Case().initial).run(2)
    said = []
    assert not leave_under_slurm(first, said.append)
    assert "m1, m2, m3" in said[-1]


def test_a_job_whose_node_is_killed_in_its_drain_fails(submit, monkeypatch):
    _, job = running(submit, 1, 2, 3), running(submit, 4)
    ((node, thread),) = job.nodes

    def drain_and_kill(*_):
        node._process.send_signal(signal.SIGSTOP)
        node.stop(drain=True)
        node._process.kill()
        thread.join()

    monkeypatch.setattr(slurm, "_signal_step", drain_and_kill)
    assert not leave_under_slurm(job, (said := []).append)
    assert "scratch folders of m4. Keep" in said[-1]


def test_a_node_that_is_interrupted_is_not_restarted(submit):
    ((node, thread), _) = running(submit, 1, 2).nodes
    (process := node._process).send_signal(signal.SIGINT)
    eventually(lambda: not thread.is_alive() or node._process is not process)
    assert node._process is process


@pytest.mark.usefixtures("direct_signals")
def test_a_job_that_never_joined_names_the_machines_with_the_data(submit, monkeypatch):
    running(submit, 1, 2).stop()
    ask = Deployment._status
    monkeypatch.setattr(Deployment, "_status", lambda self, timeout_s: ask(self, 0.5))
    job, said = submit(3, 4), []
    job.start()
    assert not leave_under_slurm(job, said.append)
    assert "scratch folders of m1, m2. Keep" in said[-1]
    assert "Handing over" not in said[0]
    monkeypatch.setattr(deployment, "JOIN_TIMEOUT_S", 0)
    with pytest.raises(stratus.LaunchError, match=r"its earlier machines m2\."):
        submit(1, 5).join()


def test_a_launcher_signals_only_the_step_of_its_own_tasks(tmp_path):
    commands = {
        "scontrol": "echo NodeName=m1 NodeAddr=127.0.9.1",
        "squeue": 'case "$*" in *--steps*) printf "7.%s stratus-nodes\\n" 0 1 2;; esac',
        "scancel": 'echo "$2" >> signalled; [ "$2" != 7.1 ] || kill -INT "$(cat task)"',
        "srun": 'echo $$ > task; while [ "${1#--}" != "$1" ]; do shift; done\n'
        'SLURMD_NODENAME=m1 SLURM_STEP_ID=1 exec "$@"',
    }
    for name, text in commands.items():
        (tmp_path / name).write_text(f"#!/bin/sh\n{text}\n")
        (tmp_path / name).chmod(0o755)
    job = {"SLURM_JOB_ID": "7", "SLURM_JOB_NODELIST": "m1", "SLURM_JOB_NUM_NODES": "1"}
    how = {"env": os.environ | job | {"PATH": f"{tmp_path}:{os.environ['PATH']}"}, "cwd": tmp_path}
    start = [sys.executable, "-m", "stratus", "slurm", "start", "--cluster", "cluster"]
    start += ["--scratch", tmp_path / "disks", "--port", str(ports.claim(tmp_path, 2, ())[0])]
    subprocess.run([*start, "--", "true"], check=True, **how)
    assert set((tmp_path / "signalled").read_text().split()) == {"7.1"}


def test_a_job_whose_step_is_killed_fails(monkeypatch):
    monkeypatch.setenv("SLURM_JOB_ID", "7")
    monkeypatch.setattr(slurm, "_slurm_ips", lambda: {"m1": "127.0.9.1"})
    monkeypatch.setattr(slurm, "_job_field", lambda *_: "")
    monkeypatch.setattr(slurm, "_srun", lambda _: ["sh", "-c", "kill -KILL $$"])
    monkeypatch.setattr(slurm.signal, "signal", lambda *_: None)
    joined = MagicMock(**{"enrol.return_value": None})
    assert slurm.serve(joined, [], scratch="", port=1, interface=None, drain_s=1, say=print) == 137


@pytest.mark.parametrize(
    ("address", "pattern", "rack"),
    [
        ("m1", "node", ""),
        ("top.leaf1.m1", "switch.switch.node", "leaf1"),
        ("leaf1.ib.m1", "switch.node", "leaf1.ib"),
        ("top.leaf2.ib.m1", "switch.switch.node", "top.leaf2.ib"),
    ],
)
def test_each_leaf_switch_is_a_rack_of_its_own(address, pattern, rack, monkeypatch):
    monkeypatch.setenv("SLURM_TOPOLOGY_ADDR", address)
    monkeypatch.setenv("SLURM_TOPOLOGY_ADDR_PATTERN", pattern)
    assert slurm._rack("m1") == rack


@pytest.mark.parametrize("scratch", ["$UNSET_DISK", "${EMPTY_DISK}/stratus"])
def test_scratch_needs_each_of_its_variables(scratch, tmp_path, monkeypatch):
    monkeypatch.setenv("SLURMD_NODENAME", "m1")
    monkeypatch.setenv("EMPTY_DISK", "")
    with pytest.raises(stratus.LaunchError, match="_DISK, which m1 lacks"):
        slurm.supervise(Deployment(tmp_path), scratch, "m1")


def test_host_names_become_addresses_that_every_machine_can_reach(monkeypatch):
    known = {"a": ["2001:db8::1", "192.0.2.1"], "b": ["2001:db8::2"], "own": ["127.0.1.1"]}

    def look_up(host, *_, **__):
        if host not in known:
            raise socket.gaierror("Name or service not known")
        families = {True: socket.AF_INET6, False: socket.AF_INET}
        return [(families[":" in ip], 0, 0, "", (ip, 0)) for ip in known[host]]

    monkeypatch.setattr(socket, "getaddrinfo", look_up)
    assert deployment.resolve({"m1": "a", "m2": "b"}) == {"m1": "192.0.2.1", "m2": "2001:db8::2"}
    with pytest.raises(stratus.LaunchError, match=r"own has the address 127\.0\.1\.1"):
        deployment.resolve({"m1": "a", "m2": "own"})
    with pytest.raises(stratus.LaunchError, match="address of c"):
        deployment.resolve({"m1": "c"})


def test_a_founder_waits_for_its_port(submit, monkeypatch):
    job = submit(1, 2)
    with socket.create_server((job.ips[job.founder], job.port + 1)) as taken:
        with monkeypatch.context() as impatient:
            impatient.setattr(supervisor, "PORT_TIMEOUT_S", 0)
            with pytest.raises(stratus.LaunchError, match=f"listen on .*:{job.port + 1}"):
                job.start()
        clock = SimpleNamespace(monotonic=time.monotonic, sleep=lambda _: taken.close())
        monkeypatch.setattr(supervisor, "time", clock)
        job.start()
    assert len(job.join().status()["nodes"]) == 2


def test_a_file_of_racks_replaces_all_of_the_launchers_labels(tmp_path):
    (tmp_path / "racks").write_text("# hall 2\n\nm1  r7  # new\nm9\tr8\n")
    job = Deployment(tmp_path / "cluster")
    job.enrol({"m1": "127.0.9.1", "m2": "127.0.9.2"}, 1, read_racks(tmp_path / "racks"))
    assert "--rack=r7" in job.arguments("m1", "", "leaf")
    assert "--rack" not in " ".join(job.arguments("m2", "", "leaf"))


@pytest.mark.parametrize("line", ["m2", "m2 rack two", "m1 r2"])
def test_a_mistake_in_a_file_of_racks_is_named_by_its_line(tmp_path, line):
    (tmp_path / "racks").write_text(f"m1 r1\n{line}\n")
    with pytest.raises(stratus.InvalidError, match="Line 2 of"):
        read_racks(tmp_path / "racks")
