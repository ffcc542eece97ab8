"""Runs the trials with the compiled module, and compares the results with plain Python's."""

import io
import itertools
import json
import math
import subprocess
import traceback
from collections.abc import Iterator
from typing import Any

import numpy as np

from stratus import binary
from stratus.crosscheck.sample import MAX_WINDOW_CELLS, Sample, describe
from stratus.crosscheck.trial import Box, Trial, within
from stratus.errors import Error, ModelError
from stratus.grid import for_kernel
from stratus.model import plain
from stratus.model.resolved import ROW_BITS, record_dtype
from stratus.model.site import Site

#: The last bit of a `math` function may differ, and later arithmetic can magnify that. So two
#: values agree within this share of their size, or within `NOISE` of the cell's largest float.
TOLERANCE = {"f4": 1e-6, "f8": 1e-9}
NOISE = 1e-12

ADVICE = (
    "Nothing was run. Unless docs/models.md lists the cause as a known difference, this is a bug "
    "in the model compiler: please report it. `stratus.reference(..., compiled=False)` gives "
    "Python's answer, and `Model(..., cross_check=False)` runs the model regardless."
)


def require_agreement(sample: Sample, trials: list[Trial]) -> list[Trial]:
    """Raises at the first disagreement, or returns the trials whose cells were compared.

    One cell that fails makes the module's whole region fail, so such a trial is repeated cell by
    cell. A cell in which the module fails is skipped: if the real run fails too, it says so.
    """
    compared, failed = _compare(sample, [trial for trial in trials if trial.new or trial.failure])
    parts: list[Trial] = []
    for trial in failed:
        window_cells = sum(cells.size for _, cells in trial.cells.parts)
        parts += itertools.islice(trial.by_cell(), max(MAX_WINDOW_CELLS // window_cells, 1))
    return compared + _compare(sample, parts)[0]


def _compare(sample: Sample, trials: list[Trial]) -> tuple[list[Trial], list[Trial]]:
    """The trials whose cells were compared, and those in which the module failed."""
    compared, failed = [], []
    for trial, outcome in zip(trials, _run_compiled(sample, trials), strict=True):
        if outcome and (found := next(_disagreements(sample, trial, *outcome), None)):
            origins = [divmod(int(row["_origin"]), 1 << ROW_BITS) for row in trial.rows]
            rows = ", ".join(f"row {row} of batch {batch}" for batch, row in origins)
            given = f"only the observations in {rows}" if rows else "no observations"
            given += f", moved to {describe(sample.grid, trial.chosen[0])}" * trial.moved
            raise ModelError(
                f"The compiled model differs from plain Python on a sample of its input: "
                f"iteration {trial.iteration}, with {given}.\n{found}\n{ADVICE}"
            )
        if outcome and trial.new:
            compared.append(trial)
        elif not outcome:
            failed.append(trial)
    return compared, failed


def _disagreements(
    sample: Sample, trial: Trial, cells: np.ndarray, statistics: list[int]
) -> Iterator[str]:
    model = sample.model
    for index, wanted in trial.new.items():
        got, old = cells[within(trial.region, index)], trial.cells[index]
        floats = [name for name, dtype in model.state.items() if dtype in TOLERANCE]
        noise = NOISE * max((abs(float(c[n])) for c in (old, wanted) for n in floats), default=0)
        for number, (name, dtype) in enumerate(model.state.items()):
            a, b = got[name].item(), wanted[name].item()
            if a != b and not (
                name in floats and math.isclose(a, b, rel_tol=TOLERANCE[dtype], abs_tol=noise)
            ):
                lines = sample.compiled.source["assignments"][number]
                yield (
                    f"`{name}` of {describe(sample.grid, index)} is {a} compiled, but {b} in "
                    f"Python. It is assigned at\n{lines}"
                )
    if trial.failure:
        # A helper that has `numba.njit` cannot take Python's stand-ins for `obs` and `state`.
        if not type(trial.failure.__context__).__module__.startswith("numba"):
            yield f"Only Python fails. {trial.failure}\n{_users_line(trial.failure)}"
        return
    if not trial.has_statistics:
        return
    # The statistics of the gauges come last.
    for (name, fold), quanta in zip(model.statistics.items(), statistics, strict=False):
        wanted_quanta = trial.statistics[name]
        slack = len(trial.rows) * (fold.quantum < 1)
        if not math.isclose(quanta, wanted_quanta, rel_tol=TOLERANCE["f8"], abs_tol=slack):
            code = model.trigger_function.__code__  # type: ignore[union-attr]
            yield (
                f"The statistic `{name}` is {quanta * fold.quantum} compiled, but "
                f"{wanted_quanta * fold.quantum} in Python. It is emitted in\n"
                f"{Site(code.co_filename, code.co_firstlineno, code.co_name)}"
            )


def _users_line(failure: ModelError) -> str:
    frames = traceback.extract_tb(
        failure.__context__.__traceback__ if failure.__context__ else None
    )
    own = [frame for frame in frames if frame.filename != plain.__file__]
    return "\n".join(str(Site(f.filename, f.lineno or 0, f.name)) for f in own[:4])


def _run_compiled(
    sample: Sample, trials: list[Trial]
) -> Iterator[tuple[np.ndarray, list[int]] | None]:
    """Each trial's region and statistics, or `None` if the model failed."""
    if not trials:
        return
    job = {
        "model": sample.compiled.to_json(),
        "grid": for_kernel(sample.grid),
        "trials": [
            {
                "iteration": trial.iteration,
                "region": _region(trial.region),
                "state": [_region(box) for box, _ in trial.cells.parts],
                "rows": len(trial.rows),
            }
            for trial in trials
        ],
    }
    arrays = [array for t in trials for array in (*(cells for _, cells in t.cells.parts), t.rows)]
    request = b"".join([json.dumps(job).encode(), b"\n", *(array.tobytes() for array in arrays)])
    done = subprocess.run([binary.path(), "sample"], input=request, capture_output=True)
    if done.returncode != 0:
        raise Error(
            f"The model could not be checked: {done.stderr.decode(errors='replace')[-500:]}\n"
            f"Is {binary.path()} from this version of Stratus?"
        )
    output, dtype = io.BytesIO(done.stdout), record_dtype(sample.model.state)
    for trial in trials:
        if (statistics := json.loads(output.readline())) is None:
            yield None
            continue
        extent = [side.stop - side.start for side in trial.region]
        cells = np.frombuffer(output.read(math.prod(extent) * dtype.itemsize), dtype)
        yield cells.reshape(extent), statistics


def _region(box: Box) -> dict[str, Any]:
    sides = [slice(0, 1)] * (3 - len(box)) + list(box)
    return {"low": [side.start for side in sides], "high": [side.stop for side in sides]}
