"""Every kind of error, at every step: no good file is rejected, and no analysis is lost or wrong.

A step is a line of the service together with the request, or the call of the machine, that it leads
to. Each fails the first time that it is taken, so nothing depends on chance or on a list of steps.
"""

import errno
import inspect
import json
import os
import re
import shutil
import sqlite3
import subprocess
import threading
import traceback
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pytest
import zarr

import stratus
from service.office import MAX_ROWS, PERSISTENCE, Office
from stratus.client.connections import Answer
from stratus.client.table_files import Rows
from stratus.client.transport import Transport
from stratus.service import files, session
from stratus.service.files import Files
from stratus.service.forecast import Forecasts
from stratus.service.inbox import Arrival
from stratus.service.journal import Journal

SERVICE = str(Path(session.__file__).parent)
#: What a request gets, and what a call of the machine raises.
KINDS = [
    (400, "bug"),
    (401, "EIO"),
    (404, "ENOSPC"),
    (409, "memory"),
    (410, "ENOENT"),
    (422, "EACCES"),
    (426, "thread"),
    (507, "EMFILE"),
    ("no_answer", "full_journal"),
    ("lost_answer", "damaged_journal"),
]
#: The cell and the values of each good file's rows, by its hour and name.
GOOD = {(1, "small.parquet"): (2, [7]), (2, "divided.parquet"): (5, [1, 10, 100] * MAX_ROWS)}
HOURS = 2


@dataclass(frozen=True)
class EachStep:
    """Fails each step once, over all the lives of a service."""

    answer: int | str
    error: str

    def install(self, root):
        (path := root / "steps").touch()
        taken, lock = {*path.read_text().splitlines()}, threading.Lock()
        exchange, take, prepare = Transport.exchange, Files.take, Forecasts.prepare

        def is_new(what):
            frames = [
                it
                for it in traceback.walk_stack(inspect.currentframe())
                if is_a_step(it[0].f_code.co_filename)
            ]
            places = [f"{Path(frame.f_code.co_filename).name}:{line}" for frame, line in frames]
            is_repeat = any(frame.f_code.co_name == "send_again" for frame, _ in frames)
            step = places and f"{places[0]} {what}{' again' * is_repeat}"
            with lock:
                if not step or step in taken:
                    return False
                taken.add(step)
                with path.open("a") as file:
                    print(step, file=file)
            return True

        def request(transport, request, *arguments):
            route = re.sub(r"/v1/(simulations/[^/?]*)?/?(\w*).*", r"\2", request.path)
            # There, 404 is no error: it says that the simulation lacks the batch.
            is_an_error = (route, self.answer) != ("acknowledgments", 404)
            if not (is_an_error and is_new(f"{request.method} {route}")):
                return exchange(transport, request, *arguments)
            if self.answer == "lost_answer":
                exchange(transport, request, *arguments)
            if isinstance(self.answer, str):
                raise stratus.UnavailableError("injected")
            body = json.dumps({"error": {"kind": "injected", "message": "injected"}})
            return transport.endpoints.urls[0], Answer(self.answer, body.encode())

        def failing(call, name):
            def wrapped(*arguments, **options):
                if is_new(name):
                    raise self._raised()
                return call(*arguments, **options)

            return wrapped

        # A file or a forecast that fails is left to a later cycle. These save waiting for that.
        def take_at_once(taker, file, open_cycle):
            count = None
            while count != (count := len(taken)) and file.path.exists():
                take(taker, file, open_cycle)

        def prepare_at_once(forecasts, cycle):
            count = None
            while count != (count := len(taken)) and not forecasts.date_of(cycle):
                prepare(forecasts, cycle)

        files.RETRY_S, Arrival.has_failed = 0, False
        Transport.exchange, Files.take, Forecasts.prepare = request, take_at_once, prepare_at_once
        calls = [(Journal, "_run"), (Journal, "_run_each")]
        if "journal" not in self.error:
            calls = [(os, "fsync"), (os, "replace"), (os, "rename"), (shutil, "copy2")]
            calls += [(Rows, "table"), (subprocess.Popen, "__init__")]
        for owner, name in calls:
            setattr(owner, name, failing(getattr(owner, name), name))

    def _raised(self):
        if "journal" in self.error:
            error, is_full = sqlite3.OperationalError("injected"), self.error == "full_journal"
            error.sqlite_errorcode = sqlite3.SQLITE_FULL if is_full else sqlite3.SQLITE_IOERR
            return error
        if hasattr(errno, self.error):
            return OSError(getattr(errno, self.error), "injected")
        return {
            "bug": ValueError("injected"),
            "memory": MemoryError("injected"),
            "thread": RuntimeError("can't start new thread"),
        }[self.error]


def is_a_step(filename):
    return filename.startswith(SERVICE) and not filename.endswith(("journal.py", "faults.py"))


def versions(office, folder="2*"):
    """The cells and the inputs of each analysis."""
    stores = map(zarr.open_group, sorted(office.exports.glob(f"{folder}/[!.]*.zarr")))
    return [(it["n"][...].tolist(), it.attrs["stratus_inputs"]) for it in stores]


def run_through(office, hour, fault, published):
    """Starts the service again whenever it exits, as systemd does."""
    while True:
        steps = (office.root / "steps").read_text()
        try:
            return office.run(hour, fault)
        except Exception:
            if (office.root / "steps").read_text() == steps:
                raise
        finally:
            kept = versions(office) + versions(office, "superseded")
            assert all(it in kept for it in published)
            published[:] = kept


def check(office):
    """Each analysis is the sum of the files that it and the earlier ones list, each listed once."""
    rows, cells = {name: it for (_, name), it in GOOD.items()}, np.zeros(8)
    for (held, _), ids in zip(versions(office), office.inputs(), strict=True):
        for name in (it for it in ids if it.endswith(".parquet")):
            cell, values = rows.pop(name)
            cells[cell] += sum(values)
        assert held == cells.tolist()
    assert (rows, len(versions(office))) == ({}, HOURS + 1), office.log()
    assert [it.name for it in office.inbox.glob("rejected/*.parquet")] == ["bad.parquet"]
    assert not [it for it in office.inbox.glob("rejected/*.reason") if "bad" not in it.name]
    assert (office.exports / "latest").exists()


@pytest.mark.parametrize(("answer", "error"), KINDS)
def test_no_error_costs_a_good_file_or_an_analysis(cluster, name, tmp_path, answer, error):
    office = Office(cluster, name, tmp_path, forecast=PERSISTENCE, notify="true")
    fault, published = EachStep(answer, error), []
    (tmp_path / "steps").touch()
    for (hour, file), (cell, values) in GOOD.items():
        office.deliver(file, values, hour, x=cell)
    office.deliver("bad.parquet", [None], 1)
    run_through(office, HOURS, fault, published)
    # The steps that repeat lost cycles have yet to fail.
    office.lose_all_cycles()
    run_through(office, HOURS, fault, published)
    office.run(HOURS + 1)
    assert all(it in versions(office) + versions(office, "superseded") for it in published)
    check(office)
    struck = (tmp_path / "steps").read_text()
    assert all(
        it in struck for it in ("dividing.py", "forecast.py", "analyses.py", "batches again")
    )
