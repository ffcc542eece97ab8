"""Every call that clients made: when it began and ended, what it asked, and what came back.

On disk it is JSON lines: the workload, then each call as it begins and again as it ends. A call
that never ended may still have taken effect, so it counts as one that failed at the end of time.
"""

import contextlib
import dataclasses
import itertools
import json
import math
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Self

import stratus

from .workload import Workload


@dataclass
class Call:
    """One call, or one span that the nemesis marks."""

    number: int
    kind: str
    #: The URL of the only node that was asked, or `None` if the client chose and failed over.
    node: str | None
    asked: dict[str, Any]
    start_s: float
    end_s: float = math.inf
    #: What was learnt, even if the call failed later.
    answer: dict[str, Any] = field(default_factory=dict)
    #: The name of the error's class.
    error: str | None = "Unfinished"
    message: str = ""

    @property
    def ok(self) -> bool:
        return self.error is None


@dataclass
class History:
    workload: Workload
    calls: list[Call]

    @classmethod
    def load(cls, path: Path) -> Self:
        # A recorder that was killed may have left half a line.
        first, *lines = path.read_text().split("\n")[:-1]
        workload = json.loads(first)
        calls = {call["number"]: Call(**call) for call in map(json.loads, lines)}
        return cls(Workload(**workload | {"shape": tuple(workload["shape"])}), [*calls.values()])

    def of(self, *kinds: str) -> list[Call]:
        return [call for call in self.calls if call.kind in kinds]


class Recorder:
    """Writes a history, for any number of threads. All times are from this process's clock."""

    def __init__(self, path: Path, workload: Workload) -> None:
        self.workload = workload
        self._file = path.open("w", buffering=1)
        self._lock = threading.Lock()
        self._numbers = itertools.count()
        self._epoch_s = time.monotonic()
        self._write(workload)

    @contextlib.contextmanager
    def call(self, kind: str, node: str | None = None, **asked: Any) -> Iterator[Call]:
        """Records what happens inside. An error from Stratus is recorded and goes no further."""
        call = Call(next(self._numbers), kind, node, asked, time.monotonic() - self._epoch_s)
        self._write(call)
        try:
            yield call
            call.error = None
        except stratus.Error as error:
            call.error, call.message = type(error).__name__, str(error)
        call.end_s = time.monotonic() - self._epoch_s
        self._write(call)

    def close(self) -> None:
        with self._lock:
            self._file.close()

    def _write(self, entry: Workload | Call) -> None:
        line = json.dumps(dataclasses.asdict(entry))
        with self._lock:
            self._file.write(line + "\n")
