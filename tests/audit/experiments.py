"""A scientist who uses assignments, probes, stop rules, forks, products, `set_aside` and more.

Each simulation has one caller, who uses the Python client and never repeats a call that failed. So
the record lists its calls in order, and `experiment_checks.py` can repeat them in one process.
"""

import contextlib
import dataclasses
import math
import random
import threading
import time
from functools import cache
from typing import Any

import numpy as np
import xarray as xr

import stratus
from stratus import Sum

from .client import Client
from .workflows import PROGRESS_TIMEOUT_S, Workflows
from .workload import fingerprint

SHAPES = ((40, 56), (7, 900), (160, 224))
LIFETIME, RETENTION, KEEP_EVERY, MEMBERS = 4, 30, 37, 3
FIELDS = ("t", "ice", "u")
CALLS = 60
#: A value of `t` that fails the model.
POISON = 1e6
RADIUS = 2
_compiling = threading.Lock()


@cache
def model(substeps: int) -> stratus.Model:
    """Every result depends on the global sums, on the random numbers and on the neighbours."""
    declared = stratus.Model(
        state={"t": "f8", "ice": "f4?", "u": ("f4", MEMBERS)},
        scratch={"slope": "f8"},
        observation={"t": "f4"},
        transition={"pull": Sum(), "count": Sum(quantum=1)},
        statistics={"noise": Sum(), "mean": Sum(2**-30), "count": Sum(1)},
        diagnostics={"miss": "f8", "dice": "f8"},
        lifetime=LIFETIME,
        reach=1,
        neighbours=1,
        substeps=substeps,
    )

    @declared.stage
    def differentiate(cell, state):
        cell.slope = state[cell.y + 1, cell.x].t - state[cell.y, cell.x - 1].t

    @declared.trigger
    def pull(obs, state, emit):
        assert obs.t < POISON
        miss, dice = obs.t - state.interpolate(obs).t, obs.random()
        emit.diagnostics(miss=miss + state.statistics.mean, dice=dice)
        emit.statistics(count=1)
        emit(math.floor(obs.y), math.floor(obs.x), pull=miss * dice, count=1)

    @declared.aggregate
    def relax(cell, total, state, emit):
        noise, cells = cell.random() - 0.5, state.shape[0] * state.shape[1]
        cell.t += 0.1 * state[cell.y - 1, cell.x + 1].slope + total.pull / (total.count + 1)
        cell.t = 0.8 * cell.t + noise - 0.01 * state.statistics.mean
        cell.ice += 0.01 * cell.t
        cell.u = 0.5 * cell.u + cell.t
        emit.statistics(noise=noise * math.sqrt(12 / cells), mean=cell.t / cells)

    return compiled(declared)


def compiled(declared: stratus.Model) -> stratus.Model:
    with _compiling:
        declared.compile(2)
    return declared


def fields(shape: tuple[int, ...], content: int, is_whole: bool = False) -> dict[str, np.ndarray]:
    rng = np.random.default_rng([content, 3])
    ice = np.where(rng.random(shape) < 0.2, np.nan, rng.random(shape)).astype("f4")
    values = {"t": rng.normal(size=shape), "ice": ice, "u": rng.random((*shape, MEMBERS), "f4")}
    names = FIELDS if is_whole else rng.choice(FIELDS, rng.integers(1, 4), replace=False)
    return {str(name): values[name] for name in names}


def positions(grid: stratus.Grid, content: int) -> dict[str, np.ndarray]:
    """Some lie on the grid's faces, and a large table has most of its rows around one cell."""
    rng = np.random.default_rng([content, 4])
    where = rng.random((2, rng.choice([3, 40, 40, 3000]))) * 1.1 - 0.05
    where[:, 300:] = rng.normal(0.4, 0.002, where[:, 300:].shape)
    ends = np.subtract(grid.shape, np.where(grid.periodic, 0.25, 1))[:, None]
    return dict(zip("yx", (where.clip(0, 1) * ends).astype("f4"), strict=True))


def table(grid: stratus.Grid, content: int) -> dict[str, np.ndarray]:
    """A batch, of which the second row and about a tenth of the others are invalid."""
    rng, where = np.random.default_rng([content, 5]), positions(grid, content)
    values = rng.normal(size=len(where["x"])).astype("f4")
    values[1:][rng.random(len(values) - 1) < 0.1] = np.nan
    where["y"][1] = -7
    return where | {"t": values}


def masts(grid: stratus.Grid, content: int) -> tuple[dict[str, np.ndarray], list[str]]:
    where = {axis: values[:300] for axis, values in positions(grid, content).items()}
    return where, list(fields((1, 1), content))


def bits(dataset: xr.Dataset) -> str:
    return fingerprint(
        b"".join(dataset[name].values.tobytes() for name in sorted(map(str, dataset)))
    )


def table_bits(diagnostics: Any) -> str:
    return fingerprint(repr(diagnostics.to_pydict()).encode())


def patient_cluster(client: Client) -> stratus.Cluster:
    """The longest faults leave no majority for a while, and this client outlasts them."""
    timeout_s = 3 * PROGRESS_TIMEOUT_S
    return stratus.connect(list(client.urls), client.token, ca=client.ca, timeout_s=timeout_s)


class Experiment:
    def __init__(self, workflows: Workflows, stop: threading.Event, rng: random.Random) -> None:
        client: Client = workflows.client
        self._name, self._stop, self._rng = workflows.name, stop, rng
        self._recorder = client.recorder
        self._cluster = patient_cluster(client)
        shape, periodic = rng.choice(SHAPES), [rng.random() < 0.5 for _ in "yx"]
        self._grid = stratus.Grid(shape, periodic=periodic)
        self._made = {"shape": shape, "periodic": periodic, "substeps": rng.choice([1, 1, 3])}
        self._base = self._newest = 0
        # A restored simulation's earlier commits are only in the archive.
        self._restored_at = 0

    def live(self, calls: int = CALLS, archived: bool = False) -> None:
        """Makes random calls, continues in forks, and deletes each simulation when it leaves it."""
        name, content, seed = self._name("experiment"), self._content(), self._content()
        turns = [self._observe, self._run, self._read, self._diagnose] * 3
        turns += [self._assign, self._run_with_stop] * 2
        turns += [self._probe, self._fork, self._derive, self._set_aside]
        turns += [self._undelete] * archived
        try:
            self._sim = self._cluster.simulation(
                name,
                model(self._made["substeps"]),
                fields(self._grid.shape, content, is_whole=True),
                grid=self._grid,
                seed=seed,
                retention=RETENTION,
                keep_every=KEEP_EVERY,
            )
            self._note("create", content=content, seed=seed, **self._made)
            for turn in [self._probe, self._observe, *self._rng.choices(turns, k=calls)]:
                turn()
                if self._stop.is_set():
                    break
            self._leave()
        except stratus.Error as error:
            self._recorder.note("experiment", what="error", name=name, error=repr(error))

    def _content(self) -> int:
        return self._rng.getrandbits(40)

    def _note(self, what: str, **facts: Any) -> None:
        self._recorder.note("experiment", what=what, name=self._sim.name, **facts)

    def _booked(self) -> int | None:
        return self._rng.choice([None, None, self._newest + self._rng.randint(1, 30)])

    def _note_input(self, ack: stratus.Ack | None, **sent: Any) -> None:
        assert ack
        self._note("input", ack=dataclasses.asdict(ack), **sent)

    def _observe(self) -> None:
        content, at, lifetime = self._content(), self._booked(), self._rng.choice([None, 1, 70])
        batch = table(self._grid, content)
        ack = self._sim.observe(batch, f"b{content}", at=at, lifetime=lifetime, invalid="drop")
        self._note_input(ack, content=content, at=at, lifetime=lifetime)

    def _assign(self) -> None:
        content, at = self._content(), self._booked()
        ack = self._sim.assign(fields(self._grid.shape, content), f"a{content}", at=at)
        self._note_input(ack, content=content, at=at, lifetime=1)

    def _probe(self) -> None:
        content = self._content()
        self._sim.probe(str(content), *masts(self._grid, content))
        self._note("probe", content=content)

    def _run(self, below: float | None = None) -> None:
        until = self._newest + self._rng.choice([1, 3, 8, 40])
        stop = None if below is None else stratus.Below("noise", below)
        self._newest = self._sim.run(until, stop=stop).stratus_iteration
        self._note("run", until=until, below=below, reached=self._newest)

    def _run_with_stop(self) -> None:
        self._run(below=self._rng.uniform(-2, 0))

    def _retained(self) -> int:
        back = self._rng.choice([0, 1, self._rng.randrange(RETENTION)])
        return max(self._base, self._restored_at, self._newest - back)

    def _kept(self) -> int:
        """A commit that only `keep_every` may be keeping, or else a retained one."""
        multiples = [k for k in range(0, self._newest, KEEP_EVERY) if k >= self._base]
        return self._rng.choice(multiples or [self._retained()])

    def _read(self) -> None:
        """A small window of an old commit is computed from its cone, and the whole by a replay."""
        size, series = self._rng.choice([2, 1000]), self._rng.random() < 0.5
        low = [self._rng.randrange(n) if size < n else 0 for n in self._grid.shape]
        box = {axis: slice(start, start + size) for axis, start in zip("yx", low, strict=True)}
        iterations = sorted({self._kept(), *(self._retained() for _ in range(4))})
        if series:
            loaded = self._sim.read(iterations).isel(box).load()
            windows = {k: loaded.sel(iteration=k) for k in iterations}
        else:
            windows = {k: self._sim.read(k).isel(box) for k in self._rng.sample(iterations, 1)}
        for k, window in windows.items():
            self._note("read", iteration=k, low=low, size=size, bits=bits(window))

    def _derive(self, iteration: int | None = None) -> None:
        iteration = self._retained() if iteration is None else iteration
        near = stratus.field("t").window(y=RADIUS, x=RADIUS).max()
        found = self._sim.derive(iteration, near=near, warm=(stratus.field("t") > 0).sum())
        self._note("product", iteration=iteration, bits=bits(found))

    def _set_aside(self) -> None:
        """Fails the next iteration, and asks for products before and after going on."""
        content, before = self._content(), self._newest
        batch = table(self._grid, content)
        batch["t"][0] = POISON
        ack = self._sim.observe(batch, f"b{content}", invalid="drop")
        self._note_input(ack, content=content, at=None, lifetime=None)
        with contextlib.suppress(stratus.ModelError):
            self._sim.run(before + 1)
        self._derive(before)
        self._sim.set_aside(f"b{content}")
        self._note("set_aside", id=f"b{content}")
        self._run()
        for iteration in (self._newest, self._retained()):
            self._derive(iteration)

    def _diagnose(self) -> None:
        iteration = self._retained()
        if iteration > max(self._base, self._restored_at):
            (commit,) = self._sim.history(iteration, iteration + 1).commits
            if batches := [id for id in commit.inputs if id.startswith("b")]:
                id = self._rng.choice(batches)
                found = table_bits(self._sim.diagnostics(id, iteration))
                self._note("diagnostics", iteration=iteration, id=id, bits=found)

    def _fork(self) -> None:
        ids, later_batches = [ack.id for ack in self._sim.batches()], self._rng.random() < 0.5
        base = self._retained() if later_batches or self._rng.random() < 0.5 else self._kept()
        options: dict[str, Any] = {
            "without": self._rng.sample(ids, min(len(ids), self._rng.randrange(3))),
            "later_batches": later_batches,
            "seed": self._rng.choice([None, self._content()]),
        }
        substeps = self._rng.choice([None, None, 1, 3])
        other = model(substeps) if substeps else None
        fork = self._sim.fork(self._name("experiment"), base, model=other, **options)
        self._note("fork", child=fork.name, iteration=base, substeps=substeps, **options)
        self._leave()
        self._sim, self._base, self._newest, self._restored_at = fork, base, base, 0

    def _undelete(self) -> None:
        """Deletes the simulation once all of it is archived, and goes on with its restored self."""
        archive, name = self._cluster.archive, self._sim.name
        while not any(
            it["is_current"] for it in archive.status()["simulations"] if it["name"] == name
        ):
            if self._stop.wait(0.3):
                return
        self._sim.delete()
        deadline_s = time.monotonic() + 3 * PROGRESS_TIMEOUT_S
        while all(it["name"] != name for it in archive.deleted()) and time.monotonic() < deadline_s:
            time.sleep(0.3)
        self._note("undelete", restored=archive.undelete(name), newest=self._newest)
        self._restored_at = self._newest

    def _leave(self) -> None:
        history = self._sim.history()
        commits = [[c.digest, c.statistics, c.inputs] for c in history.commits[1:]]
        probes = {name: bits(readings) for name, readings in self._sim.probes.items()}
        ids = [ack.id for ack in self._sim.batches()]
        self._note("history", commits=commits, probes=probes, ids=ids)
        self._sim.delete()
