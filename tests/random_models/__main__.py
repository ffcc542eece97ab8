"""Compares random models in plain Python, in the reference and on a local cluster."""

import argparse
import contextlib
import os
import secrets
import subprocess
import sys
import tempfile
from pathlib import Path
from unittest import mock

import stratus
from random_models import interpreters, sweep
from random_models.verdict import judge
from stratus import binary

#: A fast model runs on one cluster for each. Nodes use the sandbox if the processor lacks theirs.
INSTRUCTION_SETS = ("avx512", "avx2", "portable")


def _arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser("random_models", description=__doc__)
    add = parser.add_argument
    add("--models", type=int, default=100, help="how many seeds")
    add("--from", dest="first", type=int, default=secrets.randbelow(10**9), help="default: random")
    add("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    add("--doubtful", metavar="NAME", help="put this doubtful statement in every model")
    add("--fast", action="store_true", help="write only models that suit the fast path")
    add("--every-python", action="store_true", help="share the seeds among the installed versions")
    add("--max-failures", type=int, default=20, help="stop after this many")
    add("--limit-s", type=float, default=float("inf"), help="start no model after this long")
    add("--shrink-s", type=float, default=120, help="how long to spend on reducing each failure")
    add("--out", type=Path, default=interpreters.ROOT / "target" / "random-models")
    add("--print", action="store_true", help="only print the first seed's script")
    add("--script", type=Path, help="judge this script, and no seeds")
    return parser.parse_args()


def _write_metadata() -> Path:
    """A folder from which `stratus.__version__` can be read where the package is not installed."""
    folder = interpreters.ROOT / "target" / "pythons" / "stratus_sim.dist-info"
    folder.mkdir(parents=True, exist_ok=True)
    (folder / "METADATA").write_text(f"Name: stratus-sim\nVersion: {stratus.__version__}\n")
    return folder.parent


def _run_under_every_python(arguments: argparse.Namespace) -> bool:
    found = {version: interpreters.find(version) for version in interpreters.SUPPORTED}
    pythons = [python for python in found.values() if python]
    folders = [Path(stratus.__file__).parents[1], Path(__file__).parents[1], _write_metadata()]
    environment = os.environ | {
        "PYTHONPATH": os.pathsep.join(map(str, folders)),
        "STRATUS_NODE": str(binary.path()),
    }
    given, passed = [word for word in sys.argv[1:] if word != "--every-python"], True
    for number, python in enumerate(pythons):
        low, high = (arguments.models * n // len(pythons) for n in (number, number + 1))
        share = ["--from", str(arguments.first + low), "--models", str(high - low)]
        share += ["--limit-s", str(arguments.limit_s / len(pythons))]
        command = [python, "-m", "random_models", *given, *share]
        passed &= subprocess.run(command, env=environment).returncode == 0
    if missing := [version for version, python in found.items() if not python]:
        print(f"Not tested, because not installed: Python {', '.join(missing)}.")
    return passed


def _start_cluster(environment: dict[str, str]) -> stratus.LocalCluster:
    with mock.patch.dict(os.environ, environment):
        return stratus.LocalCluster(4, threads=1)


def main() -> bool:
    arguments = _arguments()
    if arguments.print:
        print(sweep.script_of(arguments.first, arguments))
        return True
    if arguments.every_python:
        return _run_under_every_python(arguments)
    environments = [{"STRATUS_VECTORS": it} for it in INSTRUCTION_SETS] if arguments.fast else [{}]
    with contextlib.ExitStack() as stack:
        clusters = [stack.enter_context(_start_cluster(it)) for it in environments]
        # The cross-check's records of thousands of models do not belong in the user's cache.
        os.environ["STRATUS_CACHE"] = stack.enter_context(tempfile.TemporaryDirectory())
        if arguments.script:
            print(*(verdict := judge(arguments.script.read_text(), *clusters)))
            return not verdict.is_defect
        return sweep.report(sweep.run_seeds(clusters, arguments), arguments.first)


if __name__ == "__main__":
    sys.exit(not main())
