"""The single-process reference, whose result every cluster must match bit for bit."""

import contextlib
import json
import subprocess
from collections.abc import Iterable, Mapping, Sequence
from typing import IO, Any, NamedTuple

import numpy as np
import xarray as xr

from stratus import binary
from stratus.client import diagnostics
from stratus.client.history import Ack
from stratus.client.initial import InitialLike
from stratus.client.iterations import commit_at
from stratus.crosscheck import CrossCheck
from stratus.errors import Error, InvalidError, ModelError
from stratus.grid import Grid, for_kernel
from stratus.mesh import Mesh
from stratus.mesh.failures import naming_cells
from stratus.model import Model, plain
from stratus.model.random_numbers import checked_seed
from stratus.model.vectors import flattened
from stratus.products.local import derive
from stratus.progress import bar
from stratus.reference.probes import Watch
from stratus.reference.problem import Problem
from stratus.stop import Below, position
from stratus.time_axis import TimeAxis, is_time


class _Span(NamedTuple):
    """Where a run starts and ends."""

    start: int
    until: int
    #: The values of iteration `start`.
    statistics: list[float]
    #: A statistic's position, and the value below which it ends the run.
    stop: tuple[int, float] | None


def reference(
    model: Model,
    initial: InitialLike,
    batches: Iterable[tuple[Any, ...]] = (),
    until: Any = 1,
    *,
    stop: Below | None = None,
    assignments: Iterable[tuple[Any, ...]] = (),
    invalid: str = "raise",
    probes: Mapping[str, Any] | None = None,
    products: Mapping[str, Any] | None = None,
    start: int = 0,
    statistics: Mapping[str, float] | None = None,
    seed: int = 0,
    shape: Sequence[int] | None = None,
    periodic: bool | Sequence[bool] | None = None,
    grid: Grid | Mesh | None = None,
    time_axis: TimeAxis | None = None,
    compiled: bool = True,
    progress: bool | None = None,
) -> xr.Dataset:
    """Runs a model in one process, on the whole grid, with no blocks and no halos.

    Args:
        model: The model.
        initial: The state of iteration `start`, in any form that `cluster.simulation` takes.
        batches: `(ack.first_iteration, table)` for each batch, in the order of `ack.sequence`.
            A third item is the batch's own lifetime, and a fourth its reach. Or give
            `(ack, table)`, which says all that was asked of `observe`; and `(ack, fields)` for what
            was given to `assign`.
        assignments: `(iteration, fields)` for fields that are replaced before that iteration.
            A third item is the one `member` that is replaced.
        invalid: "drop" leaves out the rows that a cluster would refuse.
        probes: For each name, `(table, fields)` as `Simulation.probe` takes them. Their Datasets
            are in `attrs["probes"]`.
        products: Products by name, as `Simulation.derive` takes them. Their Dataset for the last
            iteration is `attrs["products"]`.
        until: The iteration to stop at.
        stop: A rule that may end the run earlier. `attrs["iteration"]` says where it ended.
        statistics: Those of iteration `start`, for a model that reads them. The default is zeros.
        seed: The simulation's seed, for a model that draws random numbers.
        time_axis: The simulation's `time_axis`, which gives the result its `time`. A time may
            then stand for `until` or a first iteration, as it does on a cluster.
        compiled: If false, Python itself runs the functions, so that you can step through them.
            That is slow, and the last bits of `math` functions may then differ from a node's.

    Returns:
        That iteration's state. `attrs["statistics"]` maps each declared statistic to a list of its
        value in each iteration. If compiled, `attrs["digests"]` lists each iteration's digest.
        If the model has diagnostics, `attrs["diagnostics"]` lists each batch's for that iteration.
    """
    until = commit_at(until, time_axis) if is_time(until) else until
    if not 0 <= start <= until:
        raise InvalidError(f"`until` is {until}, which is before the start, {start}.")
    problem = Problem.gather(
        model, initial, batches, assignments, invalid, shape, periodic, grid, time_axis
    )
    model = problem.model
    names = flattened(model.statistics)
    rule = None if stop is None else (position(stop, names), float(stop.threshold))
    span = _Span(int(start), int(until), problem.statistic_values(statistics or {}), rule)
    seed, watch = checked_seed(seed), Watch(probes or {}, model, problem.grid, problem.labels)
    with naming_cells(lambda: problem.grid):
        if not compiled:
            dataset = _run_plainly(problem, span, seed, watch)
            return _with_products(watch.attached(dataset, start, time_axis), products)
        if start < until and (check := CrossCheck.pending(model, problem.grid)):
            for sequence, (ack, rows) in enumerate(problem.batches):
                if ack.first_iteration <= until:
                    check.keep(sequence, ack.first_iteration, rows, ack.reach)
            check.run(int(start), problem.cells.__getitem__)
        cells, steps, diagnoses = _run(problem, span, seed, watch, progress)
    dataset = problem.dataset(
        cells, start + len(steps), [step["statistics"] for step in steps], diagnoses
    )
    dataset = dataset.assign_attrs(digests=[step["digest"] for step in steps])
    return _with_products(watch.attached(dataset, start, time_axis), products)


def _with_products(state: xr.Dataset, products: Mapping[str, Any] | None) -> xr.Dataset:
    return state.assign_attrs(products=derive(state, **products)) if products else state


def _run_plainly(problem: Problem, span: _Span, seed: int, watch: Watch) -> xr.Dataset:
    model, values, statistics = problem.model, span.statistics, []
    result = plain.Result(problem.cells, [], {})
    for iteration in range(span.start + 1, span.until + 1):
        moment = plain.Moment(iteration, values, seed)
        cells = result.cells.copy()
        for at, assigned, member in problem.assignments:
            for name in (assigned.dtype.names or ()) if at == iteration else ():
                cells[name][... if member is None else (..., member)] = assigned[name]
        live = [
            (rows, _reach(ack))
            for ack, rows in problem.batches
            if ack.first_iteration <= iteration < ack.end(model.lifetime)
        ]
        result = plain.iterate(model, problem.grid, cells, live, moment)
        watch.samples.append(result.cells.reshape(-1)[watch.cells])
        statistics.append(values := result.statistics)
        if span.stop and values[span.stop[0]] < span.stop[1]:
            break
    diagnoses = diagnostics.packed(model.diagnostics, result.diagnostics)
    return problem.dataset(result.cells, span.start + len(statistics), statistics, diagnoses)


def _run(
    problem: Problem, span: _Span, seed: int, watch: Watch, progress: bool | None
) -> tuple[np.ndarray, list[dict[str, Any]], np.ndarray]:
    """Runs `stratus-node reference`, whose math functions give the same bits on every machine."""
    job, pipe = _job(problem, span, seed) | {"watched": watch.cells.tolist()}, subprocess.PIPE
    with subprocess.Popen([binary.path(), "reference"], stdin=pipe, stdout=pipe) as process:
        assert process.stdin is not None
        assert process.stdout is not None
        try:
            # If the process has died, report its exit status and not the broken pipe.
            with contextlib.suppress(BrokenPipeError), process.stdin:
                process.stdin.write(json.dumps(job).encode() + b"\n")
                inputs = [it[1] for it in problem.batches] + [it[1] for it in problem.assignments]
                for array in [problem.cells, *inputs]:
                    process.stdin.write(array.reshape(-1).view("u1").data)
            steps = _follow(process.stdout, span.until - span.start, progress)
            packed = process.stdout.read()
        except BaseException:
            process.kill()
            raise
    if process.returncode != 0:
        raise Error(f"The reference ended with status {process.returncode}. Is memory short?")
    count = problem.cells.size + len(steps) * len(watch.cells)
    records = np.frombuffer(packed, problem.cells.dtype, count)
    cells, samples = np.split(records, [problem.cells.size])
    watch.samples.append(samples)
    dtype = diagnostics.diagnosis_dtype(problem.model.diagnostics)
    return cells.reshape(problem.cells.shape), steps, np.frombuffer(packed[records.nbytes :], dtype)


def _job(problem: Problem, span: _Span, seed: int) -> dict[str, Any]:
    return {
        "model": problem.model.compile(problem.cells.ndim).to_json() | {"seed": seed},
        "diagnoses": bool(problem.model.diagnostics),
        "grid": for_kernel(problem.grid),
        **span._asdict(),
        "batches": [
            {
                "first_iteration": ack.first_iteration,
                "lifetime": ack.lifetime,
                "reach": _reach(ack),
                "rows": len(rows),
            }
            for ack, rows in problem.batches
        ],
        "assignments": [
            {"iteration": k, "offsets": _offsets(problem.cells.dtype, values.dtype, member)}
            for k, values, member in problem.assignments
        ],
    }


def _reach(ack: Ack) -> tuple[int, ...] | None:
    """A batch's own reach along z, y and x."""
    return ack.reach and (0, 0, *ack.reach)[-3:]


def _offsets(cell: Any, assigned: Any, member: int | None) -> list[int]:
    """The offset in a cell of each byte of the assigned fields."""
    spans = [(cell.fields[name][1], assigned[name].itemsize) for name in assigned.names]
    return [start + int(member or 0) * size + n for start, size in spans for n in range(size)]


def _follow(reports: IO[bytes], iterations: int, progress: bool | None) -> list[dict[str, Any]]:
    steps: list[dict[str, Any]] = []
    with bar(progress, "reference", iterations, "iteration") as shown:
        while len(steps) < iterations and (line := reports.readline()):
            report = json.loads(line)
            if "failure" in report:
                failure = report["failure"]
                lead = "The model failed" if failure.startswith("in ") else "Nothing was run:"
                raise ModelError(f"{lead} {failure}")
            steps.append(report["step"])
            shown.update()
            if steps[-1]["is_last"]:
                break
    return steps
