"""Namespaces in which the audit may drop packets and mount file systems, with no privileges."""

import os
import shutil
import subprocess
import sys
from collections.abc import Iterable

from .network import Direction, Network

INSIDE = "STRATUS_AUDIT_IS_ISOLATED"
UNSHARE = ("unshare", "--map-root-user", "--net", "--mount")
PATH = f"{os.environ.get('PATH', '')}:/usr/sbin:/sbin"


def isolated() -> bool:
    return INSIDE in os.environ


def enter() -> None:
    """Starts the audit again inside its namespaces. If it cannot, it says so and returns."""
    if isolated():
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        return
    environment = os.environ | {INSIDE: "1", "PATH": PATH}
    if all(shutil.which(tool, path=PATH) for tool in ("unshare", "ip", "nft")):
        trial = subprocess.run([*UNSHARE, "nft", "add", "table", "ip", "trial"], env=environment)
        if trial.returncode == 0:
            os.execvpe(UNSHARE[0], [*UNSHARE, *sys.orig_argv], environment)
    print("Without unshare, ip and nft, no packet is dropped and no file system is filled.")


def drop(directions: Iterable[Direction], match: str, replace: bool = False) -> None:
    """Drops the packets that match an nftables expression, beside or instead of earlier rules."""
    assert isolated()
    rules = ["add table ip cut", "add chain ip cut in { type filter hook input priority 0; }"]
    rules += ["flush chain ip cut in"] * replace
    if pairs := ", ".join({f"{a} . {b}" for a, b in directions}):
        rules.append(f"add rule ip cut in ip saddr . ip daddr {{ {pairs} }} {match} drop")
    subprocess.run(["nft", "-f", "-"], input="\n".join([*rules, ""]), text=True, check=True)


def drop_nothing() -> None:
    assert isolated()
    subprocess.run(["nft", "flush", "ruleset"], check=True)


class Firewall(Network):
    """Cuts links that have no proxy. Healing resets no connection, so TCP backs off as it would."""

    def __init__(self) -> None:
        if not isolated():
            sys.exit("A cluster of this size can be audited only with unshare, ip and nft.")
        super().__init__()

    def cut(self, directions: Iterable[Direction]) -> None:
        drop(directions, "", replace=True)
