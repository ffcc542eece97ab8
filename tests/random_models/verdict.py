"""Runs a script's model three ways, and says whether they agree."""

import math
import os
import re
import runpy
import secrets
import tempfile
import traceback
import warnings
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any, NamedTuple
from unittest import mock

import numpy as np

import stratus
from random_models.writer import MAY_FAIL
from stratus.model.compiler import unrolling

#: The outcomes that are not defects. `REFUSED` means that plain Python has an answer, but the
#: compiled model fails on a doubtful statement (see `statements`).
AGREED, BOTH_FAILED, REFUSED = "agreed", "failed everywhere", "refused"


class Verdict(NamedTuple):
    """One of the outcomes above, or else the place at which something went wrong."""

    outcome: str
    detail: str = ""

    @property
    def is_defect(self) -> bool:
        return self.outcome not in (AGREED, BOTH_FAILED, REFUSED)


class _Answer(NamedTuple):
    fields: dict[str, np.ndarray]
    statistics: dict[str, list[float]]
    #: Those of the last batch in the last iteration, if it takes part.
    diagnostics: dict[str, list[Any]] | None


def judge(script: str, *clusters: stratus.Cluster) -> Verdict:
    """Runs a script in plain Python, in the reference and on `clusters`, and compares them.

    An error is allowed only if it cites a doubtful statement (see `statements`). The script is then
    judged again without that statement, so that every script has its answers compared.
    """
    verdict = _judge_once(script, clusters)
    if verdict.outcome in (BOTH_FAILED, REFUSED):
        rest = "".join(line for line in script.splitlines(True) if MAY_FAIL not in line)
        again = _judge_once(rest, clusters)
        return again if again.is_defect else verdict
    return verdict


def _judge_once(script: str, clusters: Sequence[stratus.Cluster]) -> Verdict:
    with tempfile.TemporaryDirectory() as folder, warnings.catch_warnings(action="ignore"):
        path = Path(folder) / f"model_{secrets.token_hex(4)}.py"
        path.write_text(script)

        def attempt(run: Callable[..., _Answer], *arguments: Any) -> Any:
            # Plain Python may write to the script's tables, so each run has its own.
            try:
                return run(runpy.run_path(str(path)), *arguments)
            except stratus.ModelError as error:
                return error

        plain = attempt(_by_reference, False)
        if isinstance(plain, Exception) and not _python_may_fail(plain, path):
            return Verdict("the generator", str(plain))
        reference = attempt(_by_reference, True)
        if isinstance(reference, Exception):
            if not (construct := _doubtful_line(reference, path)):
                return Verdict("an ordinary line", str(reference))
            if not isinstance(attempt(_by_cluster, clusters[0]), Exception):
                return Verdict("the cluster", f"only the reference fails: {reference}")
            return Verdict(BOTH_FAILED if isinstance(plain, Exception) else REFUSED, construct)
        if isinstance(plain, Exception):
            return Verdict("the reference", f"only plain Python fails: {plain}")
        if difference := _difference(reference, plain, same_zeros=False):
            return Verdict("the reference", f"{difference} in plain Python")
        shaken = attempt(_with_other_limits)
        if isinstance(shaken, Exception):
            # What needs a fixed length, such as `f(*values)`, may be refused if less is unrolled.
            if "does not compile" not in str(shaken) or "report it" in str(shaken):
                return Verdict("other limits of unrolling", str(shaken))
        elif difference := _difference(shaken, reference, same_zeros=False):
            return Verdict("other limits of unrolling", f"{difference} with the usual limits")
        for number, cluster in enumerate(clusters, 1):
            place = f"cluster {number}" if len(clusters) > 1 else "the cluster"
            clustered = attempt(_by_cluster, cluster)
            if isinstance(clustered, Exception):
                return Verdict(place, f"only the cluster fails: {clustered}")
            if difference := _difference(clustered, reference, same_zeros=True):
                return Verdict(place, f"{difference} in the reference")
        return Verdict(AGREED)


def _by_reference(script: dict[str, Any], compiled: bool) -> _Answer:
    model = script["model"]
    model.cross_check = False
    # The reference would compute a stencil by the same formula as the cluster.
    with mock.patch.dict(os.environ, STRATUS_VECTORS="none"):
        state = stratus.reference(
            *(script[name] for name in ("model", "initial", "batches", "until")),
            **{name: script[name] for name in ("grid", "seed", "stop")},
            assignments=script["assignments"],
            invalid="drop",
            probes={"gauges": _gauges(script)},
            compiled=compiled,
            progress=False,
        )
    is_diagnosed = _is_diagnosed(script, int(state.iteration))
    diagnostics = state.diagnostics[-1].to_pydict() if is_diagnosed else None
    fields = _fields(state, state.probes["gauges"])
    return _Answer(fields, state.statistics, diagnostics)


def _with_other_limits(script: dict[str, Any]) -> _Answer:
    with mock.patch.multiple(unrolling, **script["limits"]):
        return _by_reference(script, compiled=True)


def _by_cluster(script: dict[str, Any], cluster: stratus.Cluster) -> _Answer:
    """Runs a script on `cluster`, with the cross-check on so that its false alarms are found."""
    model, name = script["model"], f"random-{secrets.token_hex(8)}"
    simulation = cluster.simulation(
        name, model, script["initial"], grid=script["grid"], seed=script["seed"], progress=False
    )
    try:
        simulation.probe("gauges", _gauges(script))
        for iteration, fields in script["assignments"]:
            simulation.assign(fields, at=iteration, progress=False)
        for first_iteration, batch, *own in script["batches"]:
            booking = dict(zip(["lifetime", "reach"], own, strict=False))
            # A rule may end the run at any iteration, so the batches are then booked ahead.
            at = first_iteration if script["stop"] else None
            ack = simulation.observe(batch, at=at, invalid="drop", **booking)
            assert (ack.first_iteration, sum(ack.dropped.values())) == (first_iteration, 1)
            if not script["stop"]:
                simulation.run(first_iteration, progress=False)
        last = int(simulation.run(script["until"], stop=script["stop"], progress=False).iteration)
        assert len(simulation.blocks()) > 1, "a single block would skip no iteration of any loop"
        totals = simulation.statistics()
        series = simulation.read(slice(1, None))
        fields = _fields(series.sel(iteration=last), simulation.probes["gauges"])
        sums = {name: totals[name].values.tolist() for name in model.statistics}
        is_diagnosed = _is_diagnosed(script, last)
        diagnostics = simulation.diagnostics(ack.id).to_pydict() if is_diagnosed else None
        return _Answer(fields, sums, diagnostics)
    finally:
        simulation.delete()


def _gauges(script: dict[str, Any]) -> dict[str, np.ndarray]:
    """The positions of the last batch, which lie at cells, between them and at the edges."""
    columns = ["height" if script["levels"] else "z", "y", "x"][-len(script["shape"]) :]
    return {name: script["batches"][-1][1][name] for name in columns}


def _fields(state: Any, readings: Any) -> dict[str, np.ndarray]:
    probed = {f"{name} at the gauges": field.values for name, field in readings.items()}
    return {name: field.values for name, field in state.items()} | probed


def _is_diagnosed(script: dict[str, Any], iteration: int) -> bool:
    first, _, *own = script["batches"][-1]
    lifetime = next(iter(own), None) or script["model"].lifetime or math.inf
    return bool(script["model"].diagnostics) and first <= iteration < first + lifetime


def _difference(got: _Answer, wanted: _Answer, same_zeros: bool) -> str | None:
    """Describes the first difference between two answers, if there is one.

    `same_zeros` also compares the signs of zeros. Only compiled runs must agree on those, because
    Python's integer 0 has no sign.
    """
    if len(got.statistics["value"]) != len(wanted.statistics["value"]):
        return "the run stops at another iteration than"
    for name, values in got.fields.items():
        wrong = (values != wanted.fields[name]) & ~(
            np.isnan(values) & np.isnan(wanted.fields[name])
        )
        if same_zeros:
            wrong |= np.signbit(values) != np.signbit(wanted.fields[name])
        if wrong.any():
            at = tuple(np.argwhere(wrong)[0].tolist())
            return (
                f"`{name}` differs in {wrong.sum()} of {wrong.size} cells. "
                f"At {at} it is {values[at]}, but {wanted.fields[name][at]}"
            )
    if got.statistics != wanted.statistics:
        return f"the statistics are {got.statistics}, but {wanted.statistics}"
    if got.diagnostics != wanted.diagnostics:
        return f"the diagnostics are {got.diagnostics}, but {wanted.diagnostics}"
    return None


def _construct_at(path: Path, line: int) -> str:
    return path.read_text().splitlines()[line - 1].partition(MAY_FAIL)[2].strip()


def _doubtful_line(error: Exception, path: Path) -> str:
    """The name of the doubtful statement that an error cites, if it cites one."""
    lines = re.findall(rf'File "{re.escape(str(path))}", line (\d+)', str(error))
    return _construct_at(path, int(lines[0])) if lines else ""


def _python_may_fail(error: Exception, path: Path) -> bool:
    frames = traceback.extract_tb(error.__traceback__)
    return any(f.filename == str(path) and _construct_at(path, f.lineno or 0) for f in frames)
