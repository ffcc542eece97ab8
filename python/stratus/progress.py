"""Progress bars, in terminals and notebooks but not in logs."""

import sys
import warnings
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any, TypeVar

#: Work that ends sooner than this shows no bar.
DELAY_S = 0.5

Item = TypeVar("Item")
Result = TypeVar("Result")


def bar(show: bool | None, description: str, total: int | None, unit: str, **options: Any) -> Any:
    """A tqdm bar. If `show` is `None`, it appears when someone is watching and the work is long."""
    watched = "ipykernel" in sys.modules or (sys.stderr is not None and sys.stderr.isatty())
    with warnings.catch_warnings():
        # Without ipywidgets a notebook gets the text bar, which needs no warning.
        warnings.simplefilter("ignore")
        from tqdm.auto import tqdm

    return tqdm(
        desc=description,
        total=total,
        unit=unit,
        disable=not (watched if show is None else show),
        delay=0 if show else DELAY_S,
        dynamic_ncols=True,
        **options,
    )


def overlapped(
    work: Callable[[Item], Result], items: Iterable[Item], threads: int
) -> Iterator[Result]:
    """`map` on threads, holding only a few items at a time. Ctrl-C does not wait for them.

    With one thread, no item is begun unless all those before it succeeded.
    """
    if threads == 1:
        yield from map(work, items)
        return
    pool = ThreadPoolExecutor(threads)
    pending: deque[Future[Result]] = deque()
    try:
        for item in items:
            pending.append(pool.submit(work, item))
            if len(pending) > threads:
                yield pending.popleft().result()
        while pending:
            yield pending.popleft().result()
    finally:
        pool.shutdown(wait=False, cancel_futures=True)
