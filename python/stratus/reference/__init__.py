"""The single-process reference, whose result every cluster must match bit for bit."""

import contextlib
import json
import subprocess
from collections.abc import Iterable, Sequence
from typing import IO, Any

import numpy as np
import xarray as xr

from stratus import binary
from stratus.client.initial import InitialLike
from stratus.crosscheck import CrossCheck
from stratus.crosscheck.small_sums import SmallSums
from stratus.errors import Error, InvalidError, ModelError
from stratus.grid import Grid, for_kernel
from stratus.model import Model, plain
from stratus.progress import bar
from stratus.reference.problem import Problem


def reference(
    model: Model,
    initial: InitialLike,
    batches: Iterable[tuple[int, Any]] = (),
    until: int = 1,
    *,
    start: int = 0,
    shape: Sequence[int] | None = None,
    periodic: bool | Sequence[bool] | None = None,
    grid: Grid | None = None,
    compiled: bool = True,
    progress: bool | None = None,
) -> xr.Dataset:
    """Runs a model in one process, on the whole grid, with no blocks and no halos.

    Args:
        model: The model.
        initial: The state of iteration `start`, in any form that `cluster.simulation` takes.
        batches: `(ack.first_iteration, table)` for each batch, in the order of `ack.sequence`.
        until: The iteration to stop at.
        compiled: If false, Python itself runs the functions, so that you can step through them.
            That is slow, and the last bits of `math` functions may then differ from a node's.

    Returns:
        That iteration's state. `attrs["statistics"]` maps each declared statistic to a list of its
        value in each iteration. If compiled, `attrs["digests"]` lists each iteration's digest.
    """
    if not 0 <= start <= until:
        raise InvalidError(f"`until` is {until}, which is before the start, {start}.")
    problem = Problem.gather(model, initial, batches, shape, periodic, grid)
    if not compiled:
        cells, statistics = plain.run(
            model, problem.grid, problem.cells, problem.batches, start, until
        )
        return problem.dataset(cells, until, statistics)
    if start < until and (check := CrossCheck.pending(model, problem.grid)):
        for sequence, (first_iteration, rows) in enumerate(problem.batches):
            if first_iteration <= until:
                check.keep(sequence, first_iteration, rows)
        check.run(int(start), problem.cells.__getitem__)
    small_sums = SmallSums(model, problem.grid)
    for sequence, (first_iteration, rows) in enumerate(problem.batches):
        small_sums.keep(sequence, first_iteration, rows)
    small_sums.run(int(start), int(until), problem.cells.__getitem__)
    cells, steps = _run(problem, int(start), int(until), progress)
    dataset = problem.dataset(cells, until, [step["statistics"] for step in steps])
    return dataset.assign_attrs(digests=[step["digest"] for step in steps])


def _run(
    problem: Problem, start: int, until: int, progress: bool | None
) -> tuple[np.ndarray, list[dict[str, Any]]]:
    """Runs `stratus-node reference`, whose math functions give the same bits on every machine."""
    job, pipe = _job(problem, start, until), subprocess.PIPE
    with subprocess.Popen([binary.path(), "reference"], stdin=pipe, stdout=pipe) as process:
        assert process.stdin is not None
        assert process.stdout is not None
        try:
            # If the process has died, report its exit status and not the broken pipe.
            with contextlib.suppress(BrokenPipeError), process.stdin:
                process.stdin.write(json.dumps(job).encode() + b"\n")
                for array in [problem.cells, *(rows for _, rows in problem.batches)]:
                    process.stdin.write(array.reshape(-1).view("u1").data)
            steps = _follow(process.stdout, until - start, progress)
            packed = process.stdout.read()
        except BaseException:
            process.kill()
            raise
    if process.returncode != 0:
        raise Error(f"The reference ended with status {process.returncode}. Is memory short?")
    return np.frombuffer(packed, problem.cells.dtype).reshape(problem.cells.shape), steps


def _job(problem: Problem, start: int, until: int) -> dict[str, Any]:
    return {
        "model": problem.model.compile(problem.cells.ndim).to_json(),
        "grid": for_kernel(problem.grid),
        "start": start,
        "until": until,
        "batches": [{"first_iteration": k, "rows": len(rows)} for k, rows in problem.batches],
    }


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
    return steps
