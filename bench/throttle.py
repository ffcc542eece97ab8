"""Holds a process to a tenth of its speed, until standard input closes: `throttle.py PID`.

It is a program of its own so that nothing the benchmark does can stretch its 10 ms.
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
    # Unlike the number, this can never come to mean another process.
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
