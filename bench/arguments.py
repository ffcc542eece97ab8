"""The benchmark's command line."""

import argparse
import os
import secrets
from collections.abc import Sequence
from pathlib import Path

from bench import job
from bench.scenarios import SCENARIOS
from bench.variants import MODELS

_DESCRIPTION = """Times storm cycles on a real cluster, checks the answer, and prints a JSON line.

scenarios:
""" + "\n".join(f"  {name:<16}{scenario.summary}" for name, scenario in SCENARIOS.items())


def parse(argv: Sequence[str] | None = None) -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "python -m bench",
        description=_DESCRIPTION,
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    _describe_job(parser.add_argument_group("the job").add_argument)
    _describe_measuring(parser.add_argument_group("measuring").add_argument)
    _describe_machines(parser.add_argument_group("on many machines, once on each").add_argument)
    args = parser.parse_args(argv)

    scenario = SCENARIOS[args.scenario]
    args.even = scenario.even
    args.cycles = args.cycles or scenario.cycles
    args.nodes = len(args.hosts) - args.spare if args.hosts else args.nodes
    if args.shares is None:
        args.shares = job.sizes(args.nodes)[args.size]
    elif args.shares < 1:
        parser.error("--shares must be at least 1")
    else:
        args.size = f"{args.shares} shares"
    small = args.shares <= job.STAND_IN
    args.check = args.check or ("whole" if small and not args.hosts else "windows")
    if args.nodes < (3 if scenario.fault or scenario.small_batches else 2):
        parser.error("a commit needs two nodes, and a fault needs one to spare")
    if args.hosts and (args.cluster is None or not 0 <= args.rank < len(args.hosts)):
        parser.error("--hosts needs --cluster, and this machine's --rank among them")
    if scenario.fault == "kill-holders" and args.nodes < 5:
        parser.error("only five or more nodes survive two lost disks")
    if args.link_mb_s is not None and (args.link_mb_s <= 0 or os.geteuid() != 0):
        parser.error("--link-mb-s needs a speed above 0, and root")
    if scenario.rack_fault and args.racks is None:
        args.racks = min(args.nodes, 6)
    if args.racks is not None and not 3 <= args.racks <= args.nodes:
        parser.error("--racks must be at least 3, and at most the number of nodes")
    if scenario.rack_fault == "cut" and os.geteuid() != 0:
        parser.error("cutting off a rack needs root")
    if args.spare and not args.hosts:
        parser.error("--spare needs --hosts")
    return args


def _describe_job(add) -> None:
    add("--nodes", type=int, default=16)
    add("--racks", type=int, help="put consecutive nodes in this many labelled racks")
    add(
        "--rack",
        choices=("busiest", "leader", "other"),
        default="busiest",
        help="the rack that fails: the busiest node's, the leader's, or the busiest of the others",
    )
    add("--size", choices=job.sizes(1), default="stand-in")
    add("--shares", type=int, help="any size, in four-hundredths of the full job; replaces --size")
    add("--scenario", choices=SCENARIOS, default="calm")
    add("--model", choices=MODELS, default="storm", help="a variant has no limit and no rival")
    add("--cycles", type=int, help="default: the scenario's own")
    add("--seed", type=int, default=secrets.randbelow(10**9), help="default: a new one")
    # The client takes `...` as the default retention, and `None` as for ever.
    kept = "iterations that stay readable; default: Stratus's own"
    add("--retention", type=int, default=..., help=kept)


def _describe_measuring(add) -> None:
    add("--dir", type=Path, help="a folder on the disk to use; default: the temporary folder")
    add("--logs", type=Path, help="a folder in which to keep the nodes' logs")
    add("--cores", type=int, help="confine everything to this many cores")
    add("--memory", help="each node's --memory; default: an equal share of its machine")
    add("--disk", help="each node's --disk; default: most of what is free")
    add("--link-mb-s", type=float, help="cap each node's link on one box, each way; needs root")
    add("--check", choices=("whole", "windows"), help="default: whole, up to stand-in on one box")
    add(
        "--limit",
        choices=("measure", "skip"),
        default="measure",
        help="whether to time the limit and the rival first",
    )
    add("--timeout-s", type=float, default=3600, help="give up if a cycle takes this long")


def _describe_machines(add) -> None:
    add("--hosts", type=lambda text: text.split(","), default=[], help="a,b,c: the same on each")
    add("--rank", type=int, default=-1, help="this machine's place in --hosts, from 0")
    add("--spare", type=int, default=0, help="this many of the last hosts run users and no node")
    add("--cluster", type=Path, help="a copy of one folder made by `stratus-node init`")
    add("--port", type=int, default=7900, help="the first of three")
