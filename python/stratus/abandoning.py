"""Lets a caller that gives up stop the requests that its threads are sending.

A request's body may be the caller's own memory, which the caller is free to change once it has
control again. So no byte may be sent after that.
"""

import threading
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from contextvars import ContextVar
from typing import Any, TypeVar

Result = TypeVar("Result")

#: The groups that this thread works for, from the outermost.
_groups: ContextVar[tuple["Group", ...]] = ContextVar("groups", default=())


class Abandoned(BaseException):
    """Ends a thread's work, for which nobody is waiting any more."""


class Group:
    """The work that other threads do for one caller."""

    def __init__(self) -> None:
        self._outer = _groups.get()
        self._changed = threading.Condition()
        self._requests = 0
        self.is_abandoned = False

    def run(self, work: Callable[..., Result], *arguments: Any) -> Result:
        """Does some work on this thread as a part of the group."""
        token = _groups.set((*self._outer, self))
        try:
            return work(*arguments)
        finally:
            _groups.reset(token)

    def abandon(self) -> None:
        """Returns once the group's requests have stopped. It does not wait for its other work."""
        with self._changed:
            self.is_abandoned = True
            self._changed.wait_for(lambda: not self._requests)

    def _count(self, requests: int) -> None:
        with self._changed:
            self._requests += requests
            self._changed.notify_all()


@contextmanager
def request() -> Iterator[None]:
    """Surrounds a request, which must call `check` before it sends anything, and often after."""
    with ExitStack() as counted:
        for group in _groups.get():
            group._count(1)
            counted.callback(group._count, -1)
        yield


def check() -> None:
    """Raises `Abandoned` if this thread works for a caller that has given up."""
    if any(group.is_abandoned for group in _groups.get()):
        raise Abandoned
