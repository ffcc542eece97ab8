"""Reads each file in a process of its own, so that no file can crash or hang the service.

Readers are forked from a process that has imported the libraries and has no threads. It is reached
through a pair of sockets, which needs no name in a folder that someone might clean.
"""

import contextlib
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
from stratus.service.faults import NotNowError, is_the_machines

TIMEOUT_S = 300


class UnreadableError(InvalidError):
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
        """All of the file's rows."""
        if self.file.is_table:
            return Rows(self.file, self.types).table()
        from stratus.radar.gates import read_for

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
        with self._reader() as ours:
            ours.send(order)
            try:
                answer = ours.recv()
            except (EOFError, OSError):
                answer = UnreadableError(f"Its reader crashed, or took over {TIMEOUT_S} s.")
        if isinstance(answer, Exception):
            raise answer
        return answer

    @contextlib.contextmanager
    def _reader(self) -> Iterator[Connection]:
        ours, theirs = Pipe()
        with ours:
            with theirs, self._lock:
                if self._parent.poll() is not None:
                    self._socket.close()
                    self._start()
                socket.send_fds(self._socket, [b"."], [theirs.fileno()])
            try:
                ours.recv()
            except EOFError:
                raise NotNowError("No process could be started to read files.") from None
            yield ours

    def _start(self) -> None:
        self._socket, theirs = socket.socketpair()
        code = f"import sys; sys.path = {sys.path!r}; import {__name__} as it; it.fork_readers()"
        with theirs:
            self._parent = subprocess.Popen([sys.executable, "-c", code], stdin=theirs.fileno())


def fork_readers() -> None:
    """Forks a reader for each connection that arrives on standard input, until that is closed."""
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    for module in "pyarrow.parquet", "stratus.radar":
        importlib.import_module(module)
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    service = socket.socket(fileno=0)
    while descriptors := socket.recv_fds(service, 1, 1)[1]:
        with Connection(descriptors[0]) as connection:
            if not os.fork():
                try:
                    service.close()
                    _answer(connection)
                finally:
                    os._exit(0)


def _answer(connection: Connection) -> None:
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    signal.alarm(TIMEOUT_S)
    connection.send("ready")
    try:
        connection.send(connection.recv().table())
    except Exception as error:  # Each library reports damage in its own ways.
        kind = NotNowError if is_the_machines(error) else UnreadableError
        connection.send(kind(str(error) or repr(error)))
