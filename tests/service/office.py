"""Runs the service for a model that sums, with a clock that the test sets, and with faults."""

import contextlib
import errno
import itertools
import json
import logging
import math
import multiprocessing
import os
import pickle
import sqlite3
import threading
import time
from dataclasses import dataclass
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import zarr

import stratus
from cluster.cases import eventually
from power_cut import folders
from stratus.client import batches
from stratus.service import Settings, metrics, reading, serve, site, trials
from stratus.service.journal import Cycle, Journal

PERIOD_S = 3600
#: A file of more rows is divided.
MAX_ROWS = 4
PERSISTENCE = 'cp -r "$STRATUS_INPUT/analysis.zarr" "$STRATUS_OUTPUT"'

_processes = multiprocessing.get_context("forkserver")
_processes.set_forkserver_preload(["stratus.service", "stratus.client.state", "dask.array", "zarr"])


def summing(**more_state):
    model = stratus.Model(
        state={"n": "f8"} | more_state,
        observation={"v": "f4"},
        transition={"v": stratus.Sum(1)},
        reach=0,
        lifetime=1,
        cross_check=False,
    )

    @model.trigger
    def trigger(obs, state, emit):
        assert state.interpolate(obs).n >= 0
        emit(int(obs.x), v=obs.v)

    @model.aggregate
    def aggregate(cell, total):
        cell.n += total.v

    return model


@dataclass(frozen=True)
class Fault:
    """Strikes at one of the service's flushes, renames and calls of its journal."""

    #: "kill", "cut" for a power cut, or "error".
    kind: str
    call: int = 10**9


class Office:
    """A simulation, a watched folder and a folder of analyses. Cycle `n` is due at hour `n`."""

    def __init__(self, cluster, name, root, model=None, token=None, **settings):
        self.root, self.model, self.token = root, model or summing(), token
        self.inbox, self.exports = root / "disk" / settings.pop("inbox", "inbox"), root / "disk/out"
        self.inbox.mkdir(parents=True)
        self.exports.mkdir()
        self.where, self.cluster, self.name = cluster.dir, stratus.connect(cluster.dir, token), name
        self.start_s = int(time.time() // PERIOD_S + 1) * PERIOD_S
        self.settings = {"backlog": "each", "is_renamed": True, "settle_s": 0} | settings
        self.sim = self._create()
        #: How many times its size a trial on the service's machine needs in memory.
        self.memory_factor = trials.MEMORY_FACTOR
        (self.inbox / ".stratus").mkdir()
        self.journal = self.inbox / ".stratus/journal.sqlite"
        with contextlib.closing(Journal(self.journal)) as journal:
            journal.begin(name, self.sim.identity)
            journal.save(Cycle(1, 1, self.date_s(1)))

    def date_s(self, hour):
        return self.start_s + int(hour * PERIOD_S)

    def deliver(self, name, values, hour, folder=None, x=0):
        """Writes a file whose rows have these values, as if just before `hour`."""
        (path := (folder or self.inbox) / name).unlink(missing_ok=True)
        pq.write_table(
            pa.table({"x": np.full(len(values), x, "f4"), "v": np.float32(values)}), path
        )
        os.utime(path, (self.date_s(hour) - 1,) * 2)
        return path

    def run(self, hour, fault=None, **settings):
        """Starts the service at `hour`. Returns its last metrics, or `None` if it is killed.

        A `fault` that is no `Fault` has a method `install`, which the service's process calls.
        """
        with self._running(hour, fault, settings) as process:
            process.join()
        result, image = pickle.loads((self.root / "outcome").read_bytes())
        if image:
            folders.restore(self.root / "disk", image)
        if isinstance(result, Exception):
            raise result
        return result

    def run_until(self, hour, condition, fault=None):
        """Starts the service at `hour`, and kills it once the condition holds."""
        with self._running(hour, fault, {"until": math.inf}) as process:
            eventually(lambda: condition() or not process.is_alive())
            assert process.is_alive(), (self.root / "log").read_text()

    @contextlib.contextmanager
    def _running(self, hour, fault, settings):
        given = {"period_s": PERIOD_S, "iterations": 1, "deadline_s": 600, "until": int(hour)}
        given |= {"export": self.exports} | self.settings | settings
        (outcome := self.root / "outcome").unlink(missing_ok=True)
        life = Settings(self.name, self.inbox, **given), self.date_s(hour), fault, outcome
        more_state = {field: it for field, it in self.model.state.items() if field != "n"}
        machine = self.where, self.token, more_state, self.memory_factor
        process = _processes.Process(target=_live, args=(*machine, *life))
        process.start()
        try:
            yield process
        finally:
            process.kill()
            process.join()

    def lose_all_cycles(self):
        """Stands for a return to a backup that has only the first guess."""
        self.sim.delete()
        self.sim = self._create()
        self.adopt_simulation()

    def adopt_simulation(self):
        with contextlib.closing(sqlite3.connect(self.journal)) as database, database:
            database.execute("update simulation set identity = ?", [self.sim.identity])

    def analyses(self, folder="2*"):
        """The total and the attributes of each analysis, by date."""
        stores = map(zarr.open_group, sorted(self.exports.glob(f"{folder}/[!.]*.zarr")))
        return [(it["n"][...].sum(), dict(it.attrs)) for it in stores]

    def totals(self):
        return [total for total, _ in self.analyses()]

    def inputs(self):
        """For each analysis, the ids of the inputs that count in it."""
        listed = (json.loads(it["stratus_inputs"]) for _, it in self.analyses())
        return [[it["id"] for it in acks if not it["is_set_aside"]] for acks in listed]

    def log(self):
        return (self.root / "log").read_text()

    def reason(self, name):
        return (self.inbox / "rejected" / f"{name}.reason").read_text()

    def _create(self):
        initial = {field: np.zeros(8) for field in self.model.state}
        return self.cluster.simulation(self.name, self.model, initial, progress=False)


def _live(where, token, more_state, memory_factor, settings, now_s, fault, outcome):
    def end(result):
        with lock:
            outcome.write_bytes(pickle.dumps((result, tree and tree.image())))
            os._exit(0)

    def faulty(call, error):
        def wrapped(*arguments, **options):
            with lock:
                if next(calls) == fault.call:
                    raise error if fault.kind == "error" else end(None)
                return call(*arguments, **options)

        return wrapped

    logging.basicConfig(filename=outcome.with_name("log"), level=logging.INFO)
    lock, calls, tree = threading.RLock(), itertools.count(), None
    offset_s = now_s - (clock := time.time)()
    # The service compares `datetime.now` with the nodes' clocks, so it trusts this one.
    time.time = lambda: clock() + offset_s
    batches.MAX_ROWS, batches.rows_for_any_node = MAX_ROWS, lambda _: MAX_ROWS
    site.Readers = lambda: SimpleNamespace(
        read=reading.Order.table, close=int, wait_until_ready=int
    )
    stratus.service.cycles.RETRY_S, trials.MEMORY_FACTOR = 0.01, memory_factor
    if fault and not isinstance(fault, Fault):
        fault = fault.install(outcome.parent)
    if fault and fault.kind == "cut":
        tree = folders.FlushedTree(outcome.with_name("disk"))
        for path in settings.folder.glob("*.parquet"):
            tree.forget_contents(path)
        os.fsync = lambda descriptor: tree.flush(Path(f"/proc/self/fd/{descriptor}"))
    if fault:
        for name in "fsync", "replace", "rename":
            setattr(os, name, faulty(getattr(os, name), OSError(errno.EIO, "injected")))
        for name in "_run", "_run_each":
            error = sqlite3.OperationalError("injected")
            error.sqlite_errorcode = sqlite3.SQLITE_FULL
            setattr(Journal, name, faulty(getattr(Journal, name), error))
    try:
        serve(
            lambda: stratus.connect(where, token),
            lambda it, _: it.open(settings.name),
            settings,
            summing(**more_state),
        )
    except Exception as error:
        logging.exception("the service has ended")
        end(error)
    samples = (it for family in metrics.REGISTRY.collect() for it in family.samples)
    end({it.name.removeprefix("stratus_cycle_"): it.value for it in samples})
