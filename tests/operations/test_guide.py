"""Runs the commands of the operator's pages on this machine, and verifies the systemd units.

`make launchers` runs the commands for Slurm.
"""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import stratus
from cluster.cases import Case, eventually, nudging
from operations.prometheus import DEPLOY
from service.running import JOB
from stratus.local import ports

PAGES = ["operations", "sizing", "users", "monitoring", "machines", "recovery", "archive"]
PAGES += ["cycling-service", "upgrades"]
GUIDE = "".join((DEPLOY.parent / f"docs/{page}.md").read_text() for page in PAGES)
BLOCK = re.compile(r"^ *```console\n(.*?)^ *```", re.MULTILINE | re.DOTALL)
BIN = Path(sys.executable).parent
MACHINES = 5


def commands(text):
    """The lines of the console blocks that call `stratus`, other than those for Slurm."""
    blocks = [it.replace("\\\n", " ") for it in BLOCK.findall(text) if "slurm" not in it]
    lines = [line.strip() for block in blocks for line in block.splitlines()]
    return [line for line in lines if line.startswith("stratus ")]


class Lab:
    """The guide's machines, as processes with their own ports and folders."""

    def __init__(self, root):
        self.root, self.left, self.nodes = root, commands(GUIDE), {}
        self._ports = ports.claim(root, 2 * MACHINES, ())
        path = f"{BIN}{os.pathsep}{os.environ['PATH']}"
        self._environment = os.environ | {"PATH": path, "STRATUS_CLUSTER": f"{root}/etc"}

    def take(self, start):
        """Removes the guide's next command that begins with `start`."""
        self.left.remove(line := next(it for it in self.left if it.startswith(f"stratus {start}")))
        return line

    def run(self, start, options=""):
        words = ["bash", "-c", self._localised(self.take(start), 1) + options]
        how = {"cwd": self.root, "env": self._environment, "text": True}
        return subprocess.run(words, input="y\n", stdout=subprocess.PIPE, check=True, **how).stdout

    def start(self, machine, line):
        line = self._localised(line, machine) + f" --machine host-{machine + 13} --threads 1"
        self.nodes[machine] = subprocess.Popen(
            ["bash", "-c", f"exec {line}"], env=self._environment
        )

    def start_unit(self, machine):
        unit = (DEPLOY / "stratus-node.service").read_text().replace("\\\n", " ")
        line = re.findall(r"^ExecStart=/opt/stratus/bin/(.*)", unit, re.MULTILINE)[0]
        line = line.replace("${ADDRESS}", f"10.0.0.{machine}")
        self.start(machine, line.replace("${JOIN}", "10.0.0.1:7470,10.0.0.2:7470"))

    def stop(self):
        for node in self.nodes.values():
            node.send_signal(signal.SIGINT)
            node.wait()

    def _localised(self, line, machine):
        def address(found):
            return f"127.0.0.1:{self._ports[2 * int(found[1]) - 2 + int(found[2])]}"

        line = re.sub(r"10\.0\.0\.(\d):747(\d)", address, line)
        line = line.replace("/etc/stratus", f"{self.root}/etc")
        line = line.replace("/data/stratus", f"{self.root}/data-{machine}")
        return re.sub("(?<= )/(backup|shared|data)(?=/)", str(self.root), line)


@pytest.fixture
def lab(tmp_path):
    lab = Lab(tmp_path)
    yield lab
    for node in lab.nodes.values():
        node.kill()
        node.wait()


def statuses(cluster):
    return {node["machine"]: node["status"] for node in cluster.status()["nodes"]}


def test_the_guides_commands_work_in_turn(lab):
    lab.run("init")
    lab.run("found")
    lab.start(1, lab.take("node"))
    lab.start(2, lab.take("node"))
    for machine in range(3, MACHINES + 1):
        lab.start_unit(machine)
    cluster = stratus.connect(lab.root / "etc")
    eventually(lambda: sum(node["voter"] for node in cluster.status()["nodes"]) == MACHINES)
    cluster.simulation("forecast", nudging(), Case().initial, priority=1).run(500)
    cluster.simulation("big-experiment", nudging(), Case().initial).run(10**9, wait=False)
    for start in [it[8:] for it in lab.left if it.split()[1] in ("token", "readers")]:
        lab.run(start)
    assert len(json.loads(lab.run("status --json"))["nodes"]) == MACHINES
    assert stratus.__version__ in lab.run("status --cluster")
    assert stratus.__version__ in lab.run("status")
    lab.run("cancel")
    lab.run("delete")

    for folder in "stratus-archive", "scans", "analyses":
        (lab.root / folder).mkdir()
    (lab.root / "forecast.py").write_text(JOB)
    trial = cluster.open("forecast").fork("trial")
    lab.run("archive set")
    lab.run("cycle", " --every 1s --until 505")
    lab.run("archive status")
    trial.delete()
    cluster.archive.wait()
    assert "trial" in lab.run("archive deleted")
    assert "back at iteration 500" in lab.run("archive undelete")
    trial.delete()
    lab.run("archive verify")
    lab.run("archive prune")
    with stratus.LocalCluster(2, threads=1) as new:
        restored = lab.run("archive restore", f" --cluster {new.dir} --take-over")
        assert "back at iteration 505" in restored

    lab.run("drain")
    assert lab.nodes[4].wait() == 0
    assert (lab.root / "data-4/drained").exists()
    lab.nodes[5].kill()
    eventually(lambda: statuses(cluster)["host-18"] == "down")
    lab.run("remove")

    lab.run("export forecast /backup/before-upgrade")
    lab.run("export")
    cluster.open("forecast").delete()
    (lab.root / "model.py").write_text(JOB)
    (lab.root / "new-scans").mkdir()
    pq.write_table(pa.table(Case().batch(0)), lab.root / "new-scans/scan.parquet")
    lab.run("run")
    assert [(it["name"], it["priority"]) for it in cluster.simulations()] == [("forecast", 1)]

    for machine in 2, 3:
        lab.nodes[machine].kill()
    code = re.search(r"--confirm (\w+)", lab.run("rescue"))[1]
    lab.left = [re.sub(r"--confirm \w+", f"--confirm {code}", line) for line in lab.left]
    lab.run("rescue --confirm")
    assert [it["name"] for it in cluster.simulations()] == ["forecast"]

    lab.stop()
    files = [path for path in lab.root.glob("data-*/*") if path.is_file()]
    assert [path for path in files if path.stat().st_mode & 0o077] == []
    (lab.root / "data-1").rename(lab.root / "node")
    lab.run("restore")
    assert lab.left == []


@pytest.mark.alerts
@pytest.mark.parametrize("unit", sorted(DEPLOY.glob("*.service")), ids=lambda path: path.stem)
def test_a_unit_verifies_and_can_be_enabled_and_does_not_run_as_root(unit, tmp_path):
    installed = tmp_path / "etc/systemd/system" / unit.name
    installed.parent.mkdir(parents=True)
    installed.write_text(unit.read_text().replace("/opt/stratus/bin", str(BIN)))
    analyze = [shutil.which("systemd-analyze"), "verify", installed]
    verified = subprocess.run(analyze, capture_output=True, text=True)
    assert (verified.returncode, verified.stderr) == (0, "")
    subprocess.run(["systemctl", f"--root={tmp_path}", "enable", unit.name], check=True)
    assert (installed.parent / "multi-user.target.wants" / unit.name).is_symlink()
    assert re.search(r"^User=(?!root)", unit.read_text(), re.MULTILINE)
