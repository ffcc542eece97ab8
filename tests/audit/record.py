"""The record: one JSON line for each request with its answer, and for each fault."""

import json
import threading
import time
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any

NO_ANSWER = 0


@dataclass
class Event:
    """A request with its response, or a note, which has no `node` and no `status`.

    Times are seconds on one monotonic clock.
    """

    kind: str
    start_s: float
    end_s: float
    sent: dict[str, Any]
    node: str | None = None
    status: int | None = None
    got: dict[str, Any] = field(default_factory=dict)

    @property
    def ok(self) -> bool:
        return self.status == 200


class Recorder:
    def __init__(self, path: Path) -> None:
        self._file = path.open("w", buffering=1)
        self._lock = threading.Lock()
        self._origin_s = time.monotonic()

    def now_s(self) -> float:
        return time.monotonic() - self._origin_s

    def add(self, event: Event) -> Event:
        line = json.dumps(vars(event))
        with self._lock:
            print(line, file=self._file)
        return event

    def note(self, kind: str, since_s: float | None = None, **what: Any) -> None:
        now_s = self.now_s()
        self.add(Event(kind, now_s if since_s is None else since_s, now_s, what))

    def close(self) -> None:
        self._file.close()


def load(path: Path) -> list[Event]:
    with path.open() as lines:
        return [Event(**json.loads(line)) for line in lines]


def brief(event: Event) -> str:
    return json.dumps(asdict(event))[:500]
