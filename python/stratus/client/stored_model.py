"""Compiles a model so that the cluster can compare it with a stored one."""

import contextlib
import math
import warnings
from collections.abc import Iterator
from typing import TYPE_CHECKING, Any

from stratus.errors import ConflictError, CrossCheckWarning

if TYPE_CHECKING:
    from stratus.model import Model

WAYS_ON = (
    "`cluster.open({0!r})` goes on with the stored model, and "
    "`cluster.open({0!r}).fork(name, model=model, later_batches=True)` with this one."
)


def compiled(model: "Model", ndim: int, existing: dict[str, Any] | None) -> dict[str, Any]:
    """The JSON that is sent to a node. `existing` describes the simulation, if there is one."""
    if not (existing and existing["model"]["interface"]):
        return model.compile(ndim).to_json()
    made = model.compile(ndim, interface=existing["model"]["interface"]).to_json()
    stored, given = _quanta(existing["model"]), _quanta(made)
    if changed := [key for key, quantum in stored.items() if quantum and given.get(key) == 0]:
        sums = ", ".join(f"{key} as Sum(quantum={_written(stored[key])})" for key in changed)
        raise ConflictError(
            f"A simulation named {existing['name']!r} exists with another model, which rounds sums "
            f"that are exact in this one. To resume it, declare {sums}. Or else "
            + WAYS_ON.format(existing["name"])
        )
    return made


@contextlib.contextmanager
def explaining_conflict(existing: dict[str, Any] | None) -> Iterator[None]:
    """Adds advice to a refusal to resume a simulation that an earlier release compiled."""
    try:
        yield
    except ConflictError as conflict:
        from stratus.model.compiler.abi import VERSION

        is_other = "another model" in str(conflict)
        if existing and is_other and 0 < existing["model"]["interface"] < VERSION:
            raise ConflictError(
                f"{conflict}\nAn earlier release compiled its model. If the models differ though "
                "yours is unchanged, the compiler has been corrected since, or the stock filter, "
                "and the stored model's results may be wrong. " + WAYS_ON.format(existing["name"])
            ) from None
        raise


def check_units(model: "Model", description: dict[str, Any]) -> None:
    """Raises if a model declares other units for a field than the simulation's cells have."""
    from stratus.units import conversion

    for name, attributes in description["metadata"].get("fields", {}).items():
        stored, own = attributes.get("units"), model.attributes.get(name, {}).get("units")
        if stored and own and conversion(stored, own) != 1:
            raise ConflictError(
                f"The cells of {description['name']} have `{name}` in {stored}, but this model "
                f"declares {own}. Convert a commit, and start a new simulation from it."
            )


def warn_if_doubtful(description: dict[str, Any]) -> None:
    """Warns before a run of a module that this compiler has not reproduced, and may not.

    Raises if the description shows that the module is wrong.
    """
    from stratus.model.compiler.abi import VERSION

    if description["model"]["interface"] < VERSION:
        if fault := _fault_of_old_filter(description):
            raise ConflictError(
                f"{description['name']} has the stock filter of an earlier release, which {fault}. "
                "It stays readable. Go on with `fork(name, model=model, later_batches=True)`."
            )
        warnings.warn(
            f"An earlier release compiled the model of {description['name']}, and compiled some "
            "models wrongly. `cluster.simulation(name, model)` resumes only the sound ones.",
            CrossCheckWarning,
            stacklevel=3,
        )


def _fault_of_old_filter(description: dict[str, Any]) -> str | None:
    from stratus.grid import grid_of

    model, grid = description["model"], grid_of(description)
    names = {it["name"].partition("[")[0] for it in model["transition"] + model["observation"]}
    if not {"squared", "about", "anomaly", "value", "variance"} <= names:
        return None
    axes = zip(grid.shape, grid.periodic, model["reach"]["emit"][-len(grid.shape) :], strict=True)
    if any(is_periodic and size <= 2 * cells for size, is_periodic, cells in axes):
        return "counts a row twice on so short a periodic axis"
    if "ez" in names and grid.vertical and grid.units["z"] != "m":
        return "takes levels in other units for heights in metres"
    return None


def _quanta(model: dict[str, Any]) -> dict[str, float]:
    """The quantum of each sum, which is 0 for an exact one."""
    quanta = {}
    for field in model["transition"]:
        if (fold := field["fold"]) == "exact" or isinstance(fold, dict):
            quanta[f"`{field['name']}`"] = 0 if fold == "exact" else fold["sum"]
    sums = [it for it in model["statistics"] if it["quantum"] not in ("max", "min")]
    return quanta | {f"the statistic `{it['name']}`": it["quantum"] for it in sums}


def _written(quantum: float) -> str:
    mantissa, exponent = math.frexp(quantum)
    return f"2**{exponent - 1}" if mantissa == 0.5 else repr(quantum)
