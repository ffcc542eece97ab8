"""A node on each machine of a Slurm allocation.

`serve` runs in the batch script. It starts one job step, whose tasks each call `supervise`.
"""

import contextlib
import os
import re
import shlex
import signal
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Collection, Mapping, Sequence
from pathlib import Path
from string import Template

import psutil

from stratus import binary
from stratus.errors import LaunchError
from stratus.launch.deployment import Deployment, resolve
from stratus.launch.supervisor import Supervisor

STEP_NAME = "stratus-nodes"
#: Each task prints this first, and then its step's number.
STEP_REPORT = b"stratus task of step "
ASK_TIME_LEFT_EVERY_S = 30.0
SIGNAL_EVERY_S = 10.0
#: Variables that hold a user's default options, which filter and reformat what commands report.
USER_DEFAULTS = ("SQUEUE_", "SCANCEL_", "SCONTROL_")

_SCRIPT = """\
#!/bin/bash
#SBATCH --job-name=stratus
#SBATCH --nodes={nodes}
#SBATCH --exclusive
#SBATCH --time={time}
# Stratus survives the loss of a machine, so the job should too.
#SBATCH --no-kill
# Add your site's --partition, --account and modules here.

# --cluster: a folder that every machine can read. It holds the cluster's secrets.
# --scratch: a disk of each machine's own. Two copies on one shared disk are one copy.
#   If your site clears it between jobs, keep the data with `stratus archive set`.
# Add `--interface ib0` to choose a network, and `-- COMMAND` to run a job and then stop.
exec {stratus} slurm start --cluster {cluster} --scratch {scratch}{command}
"""


def script(nodes: int, time: str, cluster: str, scratch: str, command: Sequence[str]) -> str:
    """A batch script to edit and submit."""
    return _SCRIPT.format(
        nodes=nodes,
        time=time,
        stratus=shlex.join(_stratus()),
        cluster=shlex.quote(str(Path(cluster).resolve())),
        scratch=shlex.quote(scratch),
        command=f" -- {shlex.join(command)}" if command else "",
    )


def serve(
    deployment: Deployment,
    command: Sequence[str],
    *,
    scratch: str,
    port: int,
    interface: str | None,
    drain_s: float,
    say: Callable[[str], None],
    racks: Mapping[str, str] | None = None,
) -> int:
    """Runs the nodes until `command` ends or the time limit is near. Returns the exit status."""
    if not (job := os.environ.get("SLURM_JOB_ID")):
        raise LaunchError("This is not a Slurm allocation. Try `stratus slurm script`, or salloc.")
    ips = _interface_ips(interface) if interface else _slurm_ips()
    founder = deployment.enrol(ips, port, racks)
    task = ["slurm", "task", str(deployment.folder.path), scratch, founder or ""]
    output, task_output = os.pipe()
    step = subprocess.Popen(
        [*_srun(STEP_NAME), *_stratus(), *task], stdin=subprocess.DEVNULL, stdout=task_output
    )
    os.close(task_output)
    step_id = _StepId(job)
    threading.Thread(target=step_id.read_from, args=[output], daemon=True).start()
    ending = threading.Event()
    for number in signal.SIGTERM, signal.SIGINT:
        signal.signal(number, lambda *_: ending.set())

    def check() -> None:
        if step.poll() is not None or ending.is_set():
            raise LaunchError("The nodes were stopped before they had all joined.")

    work = None
    try:
        deployment.await_founder(check)
        say(f"{len(ips)} nodes are up. Dashboard: {deployment.await_joining(ips, check).url}")
        if command:
            cluster = {"STRATUS_CLUSTER": str(deployment.folder.path)}
            work = subprocess.Popen(command, env=os.environ | cluster)
        _stay(job, drain_s, lambda: ending.is_set() or (work or step).poll() is not None)
        step_status = 0 if ending.is_set() else step.poll() or 0
    finally:
        # Also after a failure: the nodes that did join may hold data and votes.
        try:
            has_left = _leave(deployment, ips, step_id, step, say)
        finally:
            for process in step, work:
                if process is not None and process.poll() is None:
                    process.terminate()
    status = work.wait() if work else step_status
    return (status if status >= 0 else 128 - status) or (0 if has_left else binary.NOT_DRAINED)


class _StepId:
    """Which step of the job has this launcher's nodes. Other clusters' steps have the same name."""

    def __init__(self, job: str) -> None:
        array, task = (os.environ.get(f"SLURM_ARRAY_{it}_ID") for it in ("JOB", "TASK"))
        # One task of a job array has the id of the array, which would mean every task.
        self.job = f"{array}_{task}" if array == job else job
        #: Unknown until a task has started.
        self.number: int | None = None

    def read_from(self, descriptor: int) -> None:
        """Takes the number from the tasks' output, and passes the rest of the output on."""
        with os.fdopen(descriptor, "rb") as lines:
            for line in lines:
                if not (report := re.search(STEP_REPORT + rb"(\d*)", line)):
                    with contextlib.suppress(OSError):
                        os.write(1, line)
                elif self.number is None:
                    self.number = int(report[1]) if report[1] else self._newest()

    def _newest(self) -> int | None:
        """The step that has just started, for a task whose environment does not name it."""
        steps = _run("squeue", "-h", "--steps", "-j", self.job, "-o", "%i %j").stdout
        numbers = re.findall(rf"^\S+\.(\d+) {STEP_NAME}$", steps, re.MULTILINE)
        return max(map(int, numbers), default=None)


def _leave(
    deployment: Deployment,
    machines: Collection[str],
    step_id: _StepId,
    step: subprocess.Popen[bytes],
    say: Callable[[str], None],
) -> bool:
    """Ends the nodes. Returns false if they were to hand over, and the cluster still needs them."""
    with deployment.turn_to_leave():
        if step.poll() is None:
            deployment.await_successors(machines)
        drain = step.poll() is None and deployment.has_others(machines)
        if drain and deployment.has_answered:
            say("Handing over to the other nodes.")
        elif step.poll() is None and not drain and deployment.await_archive():
            say("Stopping. The data stays on disk, and the archive has it all.")
        else:
            say("Stopping. The data stays in the scratch folders, and is lost if they are cleared.")
        leavers = deployment.running(machines) if drain and deployment.has_answered else set()
        # A step that is still starting misses a signal.
        while step.poll() is None:
            _signal_step(step_id, "TERM" if drain else "INT")
            with contextlib.suppress(subprocess.TimeoutExpired):
                step.wait(SIGNAL_EVERY_S)
    deployment.leave(machines)
    # The step has the highest status of its tasks, which may be that of a machine lost long ago.
    status = step.poll()
    if drain and status and (status == binary.NOT_DRAINED or not deployment.have_left(leavers)):
        if deployment.has_answered:
            why = "could not hand over: one has failed, or no two other machines have room"
        else:
            why, machines = "did not join", deployment.machines()
        say(
            f"The nodes {why}. The cluster still needs the scratch folders of "
            f"{', '.join(sorted(machines))}. Keep them, and submit a job on those machines."
        )
        return False
    return True


def supervise(deployment: Deployment, scratch: str, founder: str) -> int:
    """Runs this machine's node, as one task of the job step."""
    os.write(1, STEP_REPORT + os.environb.get(b"SLURM_STEP_ID", b"") + b"\n")
    machine = os.environ["SLURMD_NODENAME"]
    scratch = _expanded(scratch, machine)
    if machine != founder:
        deployment.await_serving()
    arguments = deployment.arguments(machine, scratch, _rack(machine))
    arguments += ["--cluster", str(deployment.folder.path)]
    supervisor = Supervisor(arguments, found=machine == founder, is_forming=deployment.is_forming)
    signal.signal(signal.SIGTERM, lambda *_: supervisor.stop(drain=True))
    signal.signal(signal.SIGINT, lambda *_: supervisor.stop(drain=False))
    # Slurm would record a plain stop as a failed step.
    return 0 if (status := supervisor.run()) == binary.INTERRUPTED else status


def _expanded(scratch: str, machine: str) -> str:
    """The path with this machine's variables. A missing one could lead to a shared disk."""
    try:
        return Template(scratch).substitute({k: v for k, v in os.environ.items() if v})
    except KeyError as error:
        raise LaunchError(f"--scratch needs ${error.args[0]}, which {machine} lacks.") from None
    except ValueError:
        raise LaunchError("In --scratch, write a variable as $NAME or ${NAME}.") from None


def _rack(machine: str) -> str:
    """This task's leaf switch or block, or nothing if Slurm has no topology."""
    # The address is like `spine.leaf.machine`.
    above = os.environ.get("SLURM_TOPOLOGY_ADDR", "").rpartition(f".{machine}")[0]
    levels = os.environ.get("SLURM_TOPOLOGY_ADDR_PATTERN", "").count(".")
    # If names have dots of their own, nothing shows where the leaf's begins.
    return above.rpartition(".")[2] if above.count(".") < levels else above.lstrip(".")


def interface_ip(interface: str) -> str:
    """This machine's IPv4 address on a network interface."""
    interfaces = psutil.net_if_addrs()
    for address in interfaces.get(interface, []):
        if address.family == socket.AF_INET:
            return address.address
    raise LaunchError(f"{socket.gethostname()} has no IPv4 on {interface}; try {list(interfaces)}.")


def _stay(job: str, drain_s: float, done: Callable[[], bool]) -> None:
    """Returns when `done`, or `drain_s` before the time limit, which may be changed meanwhile."""
    ask_at, leave_at = 0.0, float("inf")
    while not done():
        if (now := time.monotonic()) >= min(ask_at, leave_at):
            ask_at = now + ASK_TIME_LEFT_EVERY_S
            if (left_s := _time_left_s(job)) is not None:
                leave_at = now + left_s - drain_s
            if now >= leave_at:
                return
        time.sleep(0.2)


def _time_left_s(job: str) -> float | None:
    """The job's remaining time, or `None` if Slurm's controller does not respond."""
    if (left := _job_field(job, "%L")) == "UNLIMITED":
        return float("inf")
    if not (parts := re.fullmatch(r"(?:(\d+)-)?(?:(\d+):)?(\d+):(\d+)", left)):
        return None
    days, hours, minutes, seconds = (int(part or 0) for part in parts.groups())
    return ((days * 24 + hours) * 60 + minutes) * 60 + seconds


def _signal_step(step: _StepId, name: str) -> None:
    if step.number is not None:
        # `scancel` fails if Slurm is already ending the step, which is harmless.
        _run("scancel", f"--signal={name}", f"{step.job}.{step.number}")


def _job_field(job: str, field: str) -> str:
    """One field of `squeue` for this job, or nothing if Slurm's controller does not respond."""
    # One task of a job array has the id of the array, for which `squeue` lists every task.
    lines = _run("squeue", "-h", "-j", job, "-o", f"%A {field}").stdout
    return next(iter(re.findall(rf"^{job} (\S+)", lines, re.MULTILINE)), "")


def _slurm_ips() -> dict[str, str]:
    nodes = _output("scontrol", "--oneliner", "show", "node", os.environ["SLURM_JOB_NODELIST"])
    return resolve(dict(re.findall(r"^NodeName=(\S+).* NodeAddr=(\S+)", nodes, re.MULTILINE)))


def _interface_ips(interface: str) -> dict[str, str]:
    lines = _output(*_srun("stratus-addresses"), *_stratus(), "slurm", "address", interface)
    return dict(sorted(line.split() for line in lines.splitlines()))


def _srun(name: str) -> list[str]:
    machines = os.environ["SLURM_JOB_NUM_NODES"]
    return [
        "srun",
        f"--job-name={name}",
        *(f"--nodes={machines}", f"--ntasks={machines}", "--ntasks-per-node=1"),
        *("--overlap", "--whole", "--cpu-bind=none", "--mpi=none", "--output=all"),
        # One machine's loss must not end the other tasks.
        *("--no-kill", "--kill-on-bad-exit=0", "--wait=0"),
    ]


def _stratus() -> list[str]:
    return [sys.executable, "-m", "stratus"]


def _output(*command: str) -> str:
    if (done := _run(*command)).returncode:
        raise LaunchError(f"`{shlex.join(command)}` failed: {done.stderr.strip()}")
    return done.stdout


def _run(*command: str) -> subprocess.CompletedProcess[str]:
    plain = {k: v for k, v in os.environ.items() if not k.startswith(USER_DEFAULTS)}
    return subprocess.run(
        command, env=plain, stdin=subprocess.DEVNULL, capture_output=True, text=True
    )
