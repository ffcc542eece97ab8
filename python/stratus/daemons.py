"""Daemon threads that are reused, which `concurrent.futures` does not offer.

A thread's start and end map and unmap memory, partly under the GIL. On many cores that costs more
than all the rest of a request.
"""

import os
import queue
import threading
from collections.abc import Callable

#: A thread ends when it has had no work for this long.
IDLE_S = 0.1

Work = Callable[[], None]

#: The inboxes of the idle threads. Whoever removes one from this list decides that thread's fate.
_idle: list[queue.SimpleQueue[Work]] = []
os.register_at_fork(after_in_child=_idle.clear)


def start(work: Work) -> None:
    """Runs `work` at once, on a thread that does not keep Python from exiting."""
    try:
        inbox = _idle.pop()
    except IndexError:
        inbox = queue.SimpleQueue()
        threading.Thread(target=_serve, args=(inbox,), daemon=True).start()
    inbox.put(work)


def _serve(inbox: queue.SimpleQueue[Work]) -> None:
    work: Work | None = inbox.get()
    while work:
        work()
        del work
        work = _await_work(inbox)


def _await_work(inbox: queue.SimpleQueue[Work]) -> Work | None:
    _idle.append(inbox)
    try:
        return inbox.get(timeout=IDLE_S)
    except queue.Empty:
        try:
            _idle.remove(inbox)
        except ValueError:
            return inbox.get()
    return None
