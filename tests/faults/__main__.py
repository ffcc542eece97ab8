"""The parts of the fault suite that are run by hand, from the repository's root."""

import argparse
import contextlib
import json
import os
import secrets
import signal
import sys
import threading
from pathlib import Path

from stratus.folder import ClusterFolder

from .checker import summary, violations
from .clients import Clients
from .history import History, Recorder
from .workload import Workload


def record(options: argparse.Namespace) -> int:
    """Load a running cluster while someone else breaks it. Heal it before the time is up, or
    before sending SIGINT or SIGTERM: the recording ends by demanding progress."""
    if "://" in options.cluster:
        urls, token, ca = options.cluster.split(","), os.environ.get("STRATUS_TOKEN", ""), None
    else:
        folder = ClusterFolder(options.cluster)
        urls, token, ca = options.urls or folder.urls(), folder.token(), folder.ca
    enough = threading.Event()
    for number in signal.SIGINT, signal.SIGTERM:
        signal.signal(number, lambda *_: enough.set())
    workload = Workload(options.seed, tuple(options.shape), options.rows)
    with contextlib.closing(Recorder(options.history, workload)) as recorder:
        clients = Clients(recorder, urls, token, ca)
        clients.start()
        print(f"recording, with seed {options.seed}", flush=True)
        enough.wait(options.seconds)
        clients.finish()
    return check(options)


def check(options: argparse.Namespace) -> int:
    """Hold a recorded history against every promise."""
    history = History.load(options.history)
    found = violations(history)
    print(summary(history))
    print(json.dumps(found, indent=2) if found else "every promise was kept")
    return bool(found)


def main() -> int:
    parser = argparse.ArgumentParser("python -m tests.faults", description=__doc__)
    commands = parser.add_subparsers(required=True)
    parsers = {}
    for act in record, check:
        parsers[act] = commands.add_parser(act.__name__, help=act.__doc__, description=act.__doc__)
        parsers[act].set_defaults(act=act)
    add = parsers[record].add_argument
    add("cluster", help="a cluster folder; or URLs with commas, $STRATUS_TOKEN and $STRATUS_CA")
    add("history", type=Path, help="the file to write")
    add("--seed", type=int, default=secrets.randbits(32))
    add("--urls", nargs="+", help="the nodes, if the cluster folder does not list them")
    add("--seconds", type=float, default=600)
    add("--shape", type=int, nargs=3, default=Workload.shape, metavar=("Z", "Y", "X"))
    add("--rows", type=int, default=Workload.rows, help="the most in a batch")
    parsers[check].add_argument("history", type=Path)
    options = parser.parse_args()
    return options.act(options)


sys.exit(main())
