"""Finds and stops the nodes recorded in a local cluster's folder, whoever started them."""

import contextlib
import signal
import time

import psutil

from stratus.errors import LaunchError
from stratus.folder import ClusterFolder, StrPath

STOP_TIMEOUT_S = 10.0


def stop(dir: StrPath) -> int:
    """Stops the local cluster in a folder, and returns the number of nodes that were running."""
    processes = recorded(ClusterFolder(dir))
    for numbers in [signal.SIGINT, signal.SIGCONT], [signal.SIGKILL]:
        for process in processes:
            for number in numbers:
                with contextlib.suppress(psutil.NoSuchProcess):
                    process.send_signal(number)
        left = outlast(processes, STOP_TIMEOUT_S)
    if left:
        raise LaunchError(f"Processes {left} outlived SIGKILL. Their disk may be stuck.")
    return len(processes)


def recorded(folder: ClusterFolder) -> list[psutil.Process]:
    """The folder's nodes that are running.

    Process ids are reused, and a copy of a folder has the original's, so command lines must match.
    """
    found = []
    for index, node in enumerate(folder.read()["nodes"]):
        with contextlib.suppress(psutil.Error):
            process = psutil.Process(node["pid"]) if node.get("pid") else None
            if process is not None and str(folder.path / "nodes" / str(index)) in process.cmdline():
                found.append(process)
    return found


def outlast(processes: list[psutil.Process], timeout_s: float) -> list[int]:
    """Waits for processes to end, and returns the ids of those that do not."""
    deadline = time.monotonic() + timeout_s
    while (processes := list(filter(_alive, processes))) and time.monotonic() < deadline:
        time.sleep(0.02)
    return [process.pid for process in processes]


def _alive(process: psutil.Process) -> bool:
    try:
        # A zombie's other threads may still be closing its files and ports.
        ended = process.status() == psutil.STATUS_ZOMBIE and process.num_threads() == 1
        return process.is_running() and not ended
    except psutil.NoSuchProcess:
        return False
