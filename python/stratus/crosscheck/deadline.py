"""A limit on the time of the user's code, which Python runs far more slowly than a node does."""

import sys
import sysconfig
import time
from collections.abc import Callable, Collection
from pathlib import Path
from types import FrameType
from typing import Any

LIBRARIES = (
    "<frozen",
    str(Path(__file__).parents[1]),
    *(sysconfig.get_path(name) for name in ("stdlib", "purelib", "platlib")),
)
_HERE = str(Path(__file__).parent)


class OutOfTime(BaseException):
    """Not a subclass of `Exception`, so that it is not taken for a failure of the model."""


def time_limit(own: Collection[str], limit_s: float) -> Callable[..., Any]:
    """Returns `limited(work, *arguments)`, which raises `OutOfTime` once the time is up.

    The time is this thread's processor time, so a busy machine checks as much as an idle one.
    A library's code may hold a lock or be half imported, so it is interrupted only in the files
    that are the model's `own`: those that were compiled with it.
    """
    end = time.thread_time() + limit_s
    events = 0

    def tick() -> None:
        nonlocal events
        events += 1
        if events % 256 == 0 and time.thread_time() > end:
            raise OutOfTime

    def on_event(_: FrameType, event: str, __: Any) -> Any:
        # Closing a generator causes other events, and Python would ignore an exception there.
        if event == "line":
            tick()
        return on_event

    def on_call(frame: FrameType, *_: Any) -> Any:
        file = frame.f_code.co_filename
        # One line of the user's can emit many transitions, as `emit.spread` does.
        if frame.f_code.co_name == "receive" and file.startswith(_HERE):
            tick()
        return None if file.startswith(LIBRARIES) and file not in own else on_event

    def limited(work: Callable[..., Any], *arguments: Any) -> Any:
        previous = sys.gettrace()
        sys.settrace(on_call)
        try:
            return work(*arguments)
        finally:
            sys.settrace(previous)

    return limited
