"""Finding `stratus-node`, the Rust program that is installed with this package."""

import os
import shutil
import signal
import sysconfig
from pathlib import Path

from stratus.errors import LaunchError

NAME = "stratus-node"
# The exit status of a node that was asked to drain and could not: its folder is still needed.
NOT_DRAINED = 3
# How `subprocess` reports a node that SIGINT has stopped, and that knew of no drain.
INTERRUPTED = -signal.SIGINT


def path() -> Path:
    """The node program: `$STRATUS_NODE` if set, otherwise the one from this package's wheel."""
    if chosen := os.environ.get("STRATUS_NODE"):
        if not os.access(chosen, os.X_OK):
            raise LaunchError(f"STRATUS_NODE is {chosen}, which is not a program. Unset it.")
        return Path(chosen).absolute()
    folders = [
        sysconfig.get_path("scripts"),
        sysconfig.get_path("scripts", sysconfig.get_preferred_scheme("user")),
        *os.get_exec_path(),
    ]
    if found := shutil.which(NAME, path=os.pathsep.join(folders)):
        return Path(found)
    raise LaunchError(
        f"{NAME} is not installed. Run `make setup` or `pip install .` in a clone of Stratus."
    )
