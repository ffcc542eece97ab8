"""Reads each file in a process of its own, so that no file can crash or hang the service.

Readers are forked from a process that has imported the libraries and has no threads. It is reached
through a pair of sockets, which needs no name in a folder that someone might clean.
"""

import contextlib
import faulthandler
import importlib
import os
import signal
import socket
import subprocess
import sys
import threading
from collections.abc import Iterator
from dataclasses import dataclass, field
from multiprocessing.connection import Connection, Pipe
from typing import Any

from stratus.client.column_types import ColumnType
from stratus.client.table_files import InputFile, Rows
from stratus.errors import InvalidError
from stratus.grid import Grid
from stratus.service.faults import BadFileError, NotNowError, is_the_machines

TIMEOUT_S = 300
#: A writer may go on after any row of such a file, and after any member of a compressed one.
OPEN_ENDED = (
    "Nothing shows whether a CSV or UF file is whole, even if it is compressed. Have each file "
    "renamed into the folder once it is written, and give the service --renamed."
)


class UnreadableError(BadFileError):
    """A file cannot be decoded. Its writer may not have finished."""


@dataclass(frozen=True)
class Order:
    """A file to read, for a model whose columns have these types."""

    file: InputFile
    types: dict[str, ColumnType]
    grid: Grid
    #: The options of `radar.read`.
    radar: dict[str, Any] = field(default_factory=dict)

    def table(self) -> Any:
        """All of the file's rows. Raises `UnreadableError` or `NotNowError`."""
        try:
            return Rows(self.file, self.types).table() if self.file.is_table else self._gates()
        except Exception as error:
            raise _judged(error) from None

    def _gates(self) -> Any:
        from stratus.radar.files import is_open_ended
        from stratus.radar.gates import read_for

        if not self.radar.get("whole") and is_open_ended(self.file.path):
            raise NotNowError(OPEN_ENDED)
        try:
            return read_for(self.types, self.file.path, self.grid, **self.radar).table
        except InvalidError as error:
            lead = "It does not end in .parquet or .csv, so it was taken for a radar volume."
            raise InvalidError(f"{lead} {error}") from error


class Readers:
    """Threads may share it."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._start()

    def close(self) -> None:
        self._socket.close()
        self._parent.kill()
        self._parent.wait()

    def wait_until_ready(self) -> None:
        """Returns once a reader can start at once, so that no cycle's time is spent on imports."""
        with self._reader():
            pass

    def read(self, order: Order) -> Any:
        """The whole table of a file."""
        with self._reader() as (ours, last_words):
            ours.send(order)
            try:
                answer = ours.recv()
            except (EOFError, OSError):
                answer = _cause_of_death(last_words)
        if isinstance(answer, Exception):
            raise answer
        return answer

    @contextlib.contextmanager
    def _reader(self) -> Iterator[tuple[Connection, socket.socket]]:
        """A new reader's connection, and the socket to which it writes if it crashes."""
        (ours, theirs), (last_words, their_words) = Pipe(), socket.socketpair()
        with ours, last_words:
            with theirs, their_words, self._lock:
                if self._parent.poll() is not None:
                    self._socket.close()
                    self._start()
                socket.send_fds(self._socket, [b"."], [theirs.fileno(), their_words.fileno()])
            try:
                ours.recv()
            except EOFError:
                raise NotNowError("No process could be started to read files.") from None
            yield ours, last_words

    def _start(self) -> None:
        self._socket, theirs = socket.socketpair()
        code = f"import sys; sys.path = {sys.path!r}; import {__name__} as it; it.fork_readers()"
        with theirs:
            self._parent = subprocess.Popen([sys.executable, "-c", code], stdin=theirs.fileno())


def _cause_of_death(last_words: socket.socket) -> Exception:
    """A reader that is killed, as for lack of memory or by Ctrl-C, says nothing."""
    if last_words.recv(1):
        return UnreadableError(f"Its reader crashed, or took over {TIMEOUT_S} s.")
    return NotNowError("Its reader was killed, perhaps for lack of memory.")


def _judged(error: Exception) -> Exception:
    """Each library reports damage in its own ways, so that is whatever is not the machine's."""
    is_passing = isinstance(error, NotNowError) or is_the_machines(error)
    return (NotNowError if is_passing else UnreadableError)(str(error) or repr(error))


def fork_readers() -> None:
    """Forks a reader for each connection that arrives on standard input, until that is closed."""
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    for module in "pyarrow.parquet", "stratus.radar":
        importlib.import_module(module)
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    service = socket.socket(fileno=0)
    while descriptors := socket.recv_fds(service, 1, 2)[1]:
        with (
            Connection(descriptors[0]) as connection,
            socket.socket(fileno=descriptors[1]) as words,
        ):
            if not os.fork():
                try:
                    service.close()
                    _answer(connection, words.fileno())
                finally:
                    os._exit(0)


def _answer(connection: Connection, last_words: int) -> None:
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    faulthandler.enable(last_words)
    faulthandler.register(signal.SIGALRM, last_words, chain=True)
    signal.alarm(TIMEOUT_S)
    connection.send("ready")
    try:
        connection.send(connection.recv().table())
    except Exception as error:
        connection.send(_judged(error))
