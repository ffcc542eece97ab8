"""Identities for changes, by which a cluster applies each once and in the order they were made.

Each thread is one caller, whichever connections and handles it uses.
"""

import os
import secrets
import threading

CALL_HEADER = "Stratus-Call"


class _Caller(threading.local):
    def __init__(self) -> None:
        self.name, self.sequence = secrets.token_hex(16), 0


_caller = _Caller()
# A forked child would otherwise repeat its parent's identities.
os.register_at_fork(after_in_child=_caller.__init__)  # type: ignore[misc]


def next_call(index: int) -> str:
    """The header's value for this thread's next change. The cluster's log has reached `index`."""
    _caller.sequence += 1
    return f"{_caller.name} {_caller.sequence} {index}"
