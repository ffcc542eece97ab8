"""Reads each file in a process of its own, so that no file can crash or hang the service."""

import multiprocessing
from dataclasses import replace
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

from stratus.client.column_types import usable_types
from stratus.client.table_files import CSV_ENDING, InputFile, Rows
from stratus.errors import InvalidError
from stratus.grid import Grid
from stratus.service.settings import Settings

TIMEOUT_S = 300.0

_processes = multiprocessing.get_context("forkserver")
_processes.set_forkserver_preload([__name__, "pyarrow.parquet", "stratus.radar"])


class UnreadableError(InvalidError):
    """A file cannot be decoded. Its writer may not have finished."""


def prepare() -> None:
    """Starts the process from which readers are forked, so that the first file need not wait."""
    (process := _processes.Process(target=int)).start()
    process.join()


def read(path: Path, fields: dict[str, str], grid: Grid, settings: Settings) -> Any:
    """The whole table of a file, for a model with these observation `fields`."""
    answers, theirs = _processes.Pipe(duplex=False)
    process = _processes.Process(
        target=_answer, args=(theirs, path, fields, grid, settings), daemon=True
    )
    with answers:
        with theirs:
            process.start()
        try:
            is_ready = answers.poll(TIMEOUT_S)
            answer = answers.recv() if is_ready else f"Reading it took over {TIMEOUT_S:g} s."
        except (EOFError, OSError):
            answer = "The process that read it crashed."
        finally:
            process.kill()
            process.join()
    if isinstance(answer, str):
        raise UnreadableError(answer)
    return answer


def _answer(answers: Connection, *arguments: Any) -> None:
    try:
        answers.send(_table(*arguments))
    except Exception as error:  # Each library reports damage in its own ways.
        answers.send(str(error) or repr(error))


def _table(path: Path, fields: dict[str, str], grid: Grid, settings: Settings) -> Any:
    file = InputFile.of(path)
    if not file.is_table:
        from stratus import radar

        try:
            return radar.read(path, grid).table
        except InvalidError as error:
            lead = "It does not end in .parquet or .csv, so it was taken for a radar volume."
            raise InvalidError(f"{lead} {error}") from error
    if file.csv:
        is_compressed = (ending := CSV_ENDING.search(path.name)) and ending[1]
        if not (is_compressed or settings.is_renamed):
            raise InvalidError(
                "Nothing shows whether a plain CSV file is whole. Compress it. Or have it renamed "
                "into the folder once it is written, and give the service --renamed."
            )
        file = replace(file, csv=replace(file.csv, **settings.csv))
    return Rows(file, usable_types(fields, grid)).table()
