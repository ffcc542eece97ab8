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
from stratus.client.diagnostics import diagnosis_dtype
from stratus.crosscheck.sample import Sample, describe
from stratus.crosscheck.tolerance import TOLERANCE, Tolerance
from stratus.crosscheck.trial import Box, Trial, made_up_statistics, within
from stratus.errors import Error, ModelError
from stratus.grid import for_kernel
from stratus.model import plain
from stratus.model.resolved import ROW_BITS, record_dtype
from stratus.model.site import Site

#: How much each term of an exact statistic may differ.
EXACT_SLACK = 2**-24

ADVICE = (
    "Nothing was run. Unless docs/python.md lists the cause as a known difference, this is a bug "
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
        parts += itertools.islice(
            trial.by_cell(sample.counts_cells), max(sample.max_window_cells // window_cells, 1)
        )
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
            if sample.corner:
                start = describe(sample.grid, sample.corner)
                given += f", on a grid of only the {sample.grid.shape} cells from {start}"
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
    sample: Sample, trial: Trial, cells: np.ndarray, statistics: list[float], diagnoses: bytes
) -> Iterator[str]:
    model, tolerance = sample.model, Tolerance(sample, trial)
    for index, new in trial.new.items():
        wanted = tolerance.values(new)
        for name, a in tolerance.values(cells[within(trial.region, index)]).items():
            if not tolerance.allows(index, name, a, b := wanted[name]):
                number = list(model.state).index(name.partition("[")[0])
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
    yield from _diagnostics_that_differ(sample, trial, diagnoses)
    counted = len(trial.new) * sample.counts_cells
    if not trial.has_statistics or (sample.counts_cells and counted < cells.size):
        return
    folds = trial.resolved.statistic_lanes.items()
    for (name, fold), a, b in zip(folds, statistics, trial.statistic_values(), strict=True):
        # The last bits of an exact sum's terms may differ too, and its terms may cancel.
        quantum = getattr(fold, "quantum", None) or EXACT_SLACK
        slack = (len(trial.rows) + counted) * (1.5 * quantum if quantum < 1 else 0)
        if not math.isclose(a, b, rel_tol=TOLERANCE["f8"], abs_tol=slack):
            functions = [model.trigger_function, sample.counts_cells and model.aggregate_function]
            codes = [function.__code__ for function in functions if function]
            sites = [Site(code.co_filename, code.co_firstlineno, code.co_name) for code in codes]
            yield (
                f"The statistic `{name}` is {a} compiled, but "
                f"{b} in Python. It is emitted in\n" + "\n".join(map(str, sites))
            )


def _diagnostics_that_differ(sample: Sample, trial: Trial, diagnoses: bytes) -> Iterator[str]:
    for record in np.frombuffer(diagnoses, diagnosis_dtype(sample.model.diagnostics)):
        values, wanted = record["values"], trial.diagnostics[int(record["origin"])]
        for name, is_given in zip(values.dtype.names, record["given"], strict=True):
            a, b = values[name] if is_given else None, wanted.get(name)
            tolerance = TOLERANCE.get(values.dtype[name].str[1:], 0)
            if (a is None) != (b is None) or (
                a is not None
                and b is not None
                and not np.isclose(a, b, tolerance, tolerance, equal_nan=True)
            ):
                yield f"The diagnostic `{name}` is {a} compiled, but {b} in Python."


def _users_line(failure: ModelError) -> str:
    frames = traceback.extract_tb(
        failure.__context__.__traceback__ if failure.__context__ else None
    )
    own = [frame for frame in frames if frame.filename != plain.__file__]
    return "\n".join(str(Site(f.filename, f.lineno or 0, f.name)) for f in own[:4])


def _run_compiled(
    sample: Sample, trials: list[Trial]
) -> Iterator[tuple[np.ndarray, list[float], bytes] | None]:
    """Each trial's region, statistics and diagnoses, or `None` if the model failed."""
    if not trials:
        return
    job = {
        "model": sample.compiled.to_json(),
        "grid": for_kernel(sample.grid),
        "statistics": made_up_statistics(sample.model),
        "trials": [
            {
                "iteration": trial.iteration,
                "region": _region(trial.region),
                "state": [_region(box) for box, _ in trial.cells.parts],
                "rows": len(trial.rows),
                "reach": trial.batch_reach,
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
        if (line := json.loads(output.readline())) is None:
            yield None
            continue
        extent = [side.stop - side.start for side in trial.region]
        cells = np.frombuffer(output.read(math.prod(extent) * dtype.itemsize), dtype)
        yield cells.reshape(extent), line[0], bytes(line[1])


def _region(box: Box) -> dict[str, Any]:
    sides = [slice(0, 1)] * (3 - len(box)) + list(box)
    return {"low": [side.start for side in sides], "high": [side.stop for side in sides]}
