"""Iterations of several sweeps. Each sweep is compiled, checked and run as an ordinary model.

`crates/kernel/src/stages.rs` is the other half.
"""

import copy
import dataclasses
import hashlib
from numbers import Integral
from typing import TYPE_CHECKING, Any

import numpy as np

from stratus.errors import ModelError
from stratus.model.compiled import CompiledModel
from stratus.model.resolved import MAX_REACH, ResolvedModel
from stratus.model.vectors import flattened

if TYPE_CHECKING:
    from stratus.model.definition import Model

#: Nodes have the same limits.
MAX_STAGES, MAX_SUBSTEPS, MAX_STAGED_LEVELS = 16, 1 << 16, 1024


def checked_substeps(substeps: Any) -> int:
    if not (isinstance(substeps, Integral) and 1 <= int(substeps) <= MAX_SUBSTEPS):
        raise ModelError(f"substeps must be from 1 to {MAX_SUBSTEPS}, not {substeps!r}.")
    return int(substeps)


def sweeps(model: "Model") -> list["Model"]:
    """A model for each sweep, whose state includes the scratch fields."""
    last = copy.copy(model)
    last.state, last.scratch, last.stages, last._sweep = model.state | model.scratch, {}, (), 0
    found, in_order = [], sorted(model.stages, key=lambda stage: stage.after)
    for number, (function, neighbours, *_) in enumerate(in_order, 1):
        sweep = copy.copy(last)
        sweep.transition, sweep.diagnostics, sweep.reach, sweep.read = {}, {}, 0, 0
        sweep.kinds = {}
        sweep.trigger_function, sweep.aggregate_function, sweep._sweep = None, function, number
        sweep.neighbours = model.neighbours if neighbours is None else neighbours
        found.append(sweep)
    if last.aggregate_function is None:
        last.aggregate_function = _leave_unchanged
    found.insert(sum(not stage.after for stage in in_order), last)
    return found


def _leave_unchanged(cell: Any, total: Any) -> None:
    """The aggregate of a model that has only stages."""


def join(model: ResolvedModel, parts: list[CompiledModel]) -> CompiledModel:
    """The compiled model that runs `parts` in turn, once for each substep."""
    place = [part.resolved.stage for part in parts].index(0)
    last, stages, later = parts[place], parts[:place] + parts[place + 1 :], parts[place + 1 :]
    key, parts = joined_key([part.key for part in parts]), [*stages, last]
    described = [_describe(stage) for stage in stages]
    if later:
        described.insert(place, {"neighbours": (0, 0, 0), "module_bytes": 0, "sites": 0})
    reach = last.reach | {"neighbours": last.neighbours}
    halo = np.maximum(np.add(reach["emit"], reach["read"]), reach["neighbours"])
    halo += sum(np.array(stage.neighbours) for stage in stages)
    limits = (MAX_STAGED_LEVELS, MAX_REACH, MAX_REACH)
    for widest, most in zip(halo.tolist(), limits, strict=True):
        if widest * model.substeps > most:
            raise ModelError(
                f"An iteration reads {widest * model.substeps} cells away ({widest} in each of its "
                f"substeps), and may read {most}. Use fewer substeps, or shorter reaches."
            )
    emit = sum((np.array(stage.neighbours) for stage in later), np.array(reach["emit"]))
    return dataclasses.replace(
        last,
        resolved=model,
        reach={
            "emit": tuple((emit + (model.substeps - 1) * halo).tolist()),
            "read": (0, 0, 0),
            "neighbours": tuple((model.substeps * halo).tolist()),
        },
        module=b"".join(part.module for part in parts),
        source=last.source
        | {key: _joined(parts, key) for key in ("sites", "assignments")}
        | {"functions": [it.source["functions"][1] for it in stages] + last.source["functions"]},
        key=key,
        obstacles=_obstacles(parts),
        uses_eigh=any(part.uses_eigh for part in parts),
        reads_statistics=any(part.reads_statistics for part in parts),
        stages={
            "scratch": last.to_json()["state"][len(flattened(model.state)) :],
            "substeps": model.substeps,
            "stages": described,
            "reach": reach,
        },
    )


def joined_key(keys: list[str]) -> str:
    return keys[0] if len(keys) == 1 else hashlib.sha256(repr(keys).encode()).hexdigest()


def _joined(parts: list[CompiledModel], key: str) -> list[str]:
    return [line for part in parts for line in part.source[key]]


def _obstacles(parts: list[CompiledModel]) -> dict[str, Any]:
    return {
        function: [site for part in parts for site in part.obstacles[function]]
        for function in ("trigger", "aggregate")
    }


def _describe(stage: CompiledModel) -> dict[str, Any]:
    sizes = {"module_bytes": len(stage.module), "sites": len(stage.source["sites"])}
    return {"neighbours": stage.neighbours, **sizes}
