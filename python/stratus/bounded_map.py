"""A parallel `map` with a bound on the number of items in memory."""

import os
import threading
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor, wait
from typing import TypeVar

from stratus import abandoning

Item = TypeVar("Item")
Result = TypeVar("Result")

#: While one item is slow, the other threads may process this many later items for each thread.
MAX_AHEAD = 4


def cores() -> int:
    """How many cores this process may use."""
    return len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1


def bounded_map(
    work: Callable[[Item], Result], items: Iterable[Item], threads: int, ahead: int = MAX_AHEAD
) -> Iterator[Result]:
    """`map` on threads, holding only a few items at a time.

    If one fails, or on Ctrl-C, it stops the others' requests, and waits for nothing else.
    With one thread, no item is begun unless all those before it succeeded.
    """
    if threads == 1:
        yield from map(work, items)
        return
    pool, idle = ThreadPoolExecutor(threads), threading.Semaphore(threads)
    pending: deque[Future[Result]] = deque()
    group = abandoning.Group()
    try:
        for item in _in_turn(items, pending):
            pending.append(pool.submit(group.run, work, item))
            pending[-1].add_done_callback(lambda _: idle.release())
            idle.acquire()
            while pending and (pending[0].done() or len(pending) > ahead * threads):
                yield pending.popleft().result()
        while pending:
            yield pending.popleft().result()
    finally:
        pool.shutdown(wait=False, cancel_futures=True)
        group.abandon()


def _in_turn(items: Iterable[Item], pending: Iterable[Future[Result]]) -> Iterator[Item]:
    """The items. If one cannot be made, its error comes after the work on those before it."""
    try:
        yield from items
    except Exception:
        wait(pending)
        raise
