"""Runs an operator's command."""

import contextlib
import os
import signal
import subprocess
from typing import Any

from stratus.errors import Error
from stratus.service.journal import Cycle
from stratus.service.settings import Settings

#: A command may take until a cycle's deadline, or this long if that is sooner.
MIN_TIMEOUT_S = 60.0


class CommandError(Error):
    """A command failed, or ran out of time."""


def timeout_s(settings: Settings) -> float:
    """How long a command may take."""
    return max(settings.deadline_s, MIN_TIMEOUT_S)


def run(command: str, settings: Settings, cycle: Cycle, **variables: Any) -> None:
    """Runs a command in a shell, with facts about the cycle in `STRATUS_...` variables."""
    variables |= {"simulation": settings.name, "iteration": cycle.until, "time": cycle.date()}
    env = os.environ | {f"STRATUS_{name.upper()}": str(it) for name, it in variables.items()}
    limit_s = timeout_s(settings)
    with subprocess.Popen(
        command, shell=True, env=env, stdin=subprocess.DEVNULL, process_group=0
    ) as process:
        try:
            status = process.wait(limit_s)
        except subprocess.TimeoutExpired:
            raise CommandError(f"`{command}` was stopped after {limit_s:g} s") from None
        finally:
            if process.returncode is None:
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(process.pid, signal.SIGKILL)
    if status:
        raise CommandError(f"`{command}` ended with status {status}")
