"""A lock for objects that a forked process goes on using."""

import os
import threading
import weakref


class ProcessLock:
    """Keeps out this process's other threads. A child lacks those threads, so it finds it free."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        _LOCKS.add(self)

    def __enter__(self) -> None:
        self._lock.acquire()

    def __exit__(self, *_: object) -> None:
        self._lock.release()


def _free_all() -> None:
    for lock in _LOCKS:
        lock._lock = threading.Lock()


_LOCKS: weakref.WeakSet[ProcessLock] = weakref.WeakSet()
os.register_at_fork(after_in_child=_free_all)
