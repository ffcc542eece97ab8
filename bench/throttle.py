"""Slows a process to a tenth of its speed, until standard input closes: `throttle.py PID`.

It is a separate program, so that the benchmark's own threads cannot delay its 10 ms timer.
"""

import contextlib
import os
import select
import signal
import sys
import time

STOPPED_S = 0.09
RUNNING_S = 0.01


def throttle(pid: int) -> None:
    # A process id can be reused, but a pidfd always refers to the same process.
    process = os.pidfd_open(pid)
    closed = False
    while not closed:
        signal.pidfd_send_signal(process, signal.SIGSTOP)
        closed = bool(select.select([sys.stdin], [], [], STOPPED_S)[0])
        signal.pidfd_send_signal(process, signal.SIGCONT)
        time.sleep(RUNNING_S)


if __name__ == "__main__":
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    with contextlib.suppress(ProcessLookupError):
        throttle(int(sys.argv[1]))
