"""What defines a simulation: the caller's arguments, over what the cluster already has."""

from collections.abc import Sequence
from typing import TYPE_CHECKING, Any

import numpy as np

from stratus.client.initial import Initial
from stratus.errors import ConflictError, InvalidError
from stratus.grid import Grid

if TYPE_CHECKING:
    from stratus.model import Model

FINGERPRINT = "stratus_initial"


def define(
    model: "Model",
    initial: Initial | None,
    existing: dict[str, Any] | None,
    grid: Grid | None,
    shape: Sequence[int] | None,
    periodic: bool | Sequence[bool] | None,
    options: dict[str, Any],
    notes: dict[str, Any],
) -> dict[str, Any]:
    """The request that creates or resumes. What is `None` keeps its existing or default value."""
    kept = ["shape", "periodic", "owner", "metadata", *options]
    definition = {key: existing[key] for key in kept} if existing else {}
    shape = _shape(model, initial, grid, shape, definition.get("shape"))
    if periodic is None and grid is not None:
        periodic = grid.periodic
    if periodic is not None:
        definition["periodic"] = Grid(shape, periodic=periodic).periodic
    definition |= {"shape": shape, "model": compiled(model, len(shape)), **_given(options)}

    metadata = definition.get("metadata", {}) | _given(notes)
    if existing is None and initial is not None:
        initial.check(cell_dtype(definition["model"]), shape)
        grid = grid or initial.grid(shape)
        metadata["fields"] = _field_attributes(model, initial, grid)
    if grid is not None:
        metadata["coordinates"] = grid.to_metadata()
        if grid.crs is not None:
            metadata["attributes"] = {"Conventions": "CF-1.11", **metadata.get("attributes", {})}
    return definition | {"metadata": metadata}


def fingerprinted(
    definition: dict[str, Any], existing: dict[str, Any] | None, initial: Initial | None
) -> dict[str, Any]:
    """The request with a hash of the initial state, which must be the one that it began with."""
    dtype, shape = cell_dtype(definition["model"]), tuple(definition["shape"])
    if existing is None:
        kept = initial and initial.fingerprint(dtype, shape)
    else:
        kept = existing["metadata"].get("attributes", {}).get(FINGERPRINT)
        # Other fields or another shape get a better reason from the node.
        alike = (dtype, shape) == (cell_dtype(existing["model"]), tuple(existing["shape"]))
        if kept and alike and initial and initial.fingerprint(dtype, shape) not in (None, kept):
            raise ConflictError(
                f"{existing['name']} began with another initial state. Choose another name, or "
                "delete it first; or leave out `initial` to go on with it as it is."
            )
    if not kept:
        return definition
    attributes = {**definition["metadata"].get("attributes", {}), FINGERPRINT: kept}
    return definition | {"metadata": definition["metadata"] | {"attributes": attributes}}


def compiled(model: "Model", ndim: int) -> dict[str, Any]:
    """A model as it travels."""
    return _checked(model).compile(ndim).to_json()


def cell_dtype(model: dict[str, Any]) -> np.dtype:
    """The layout of a compiled model's packed cells."""
    return np.dtype([(field["name"], "<" + field["dtype"]) for field in model["state"]])


def _shape(
    model: "Model",
    initial: Initial | None,
    grid: Grid | None,
    given: Sequence[int] | None,
    existing: Sequence[int] | None,
) -> tuple[int, ...]:
    if grid is not None:
        if not isinstance(grid, Grid):
            raise InvalidError(f"`grid` is a `stratus.Grid`, not {grid!r}. Did you mean `shape=`?")
        if given is not None and tuple(given) != grid.shape:
            raise InvalidError(f"`shape` is {given}, but the grid's is {grid.shape}. Give one.")
        return grid.shape
    if given is None and initial is not None:
        given = initial.shape(list(_checked(model).state))
    if (shape := existing if given is None else given) is None:
        raise InvalidError("`initial` does not show the grid's shape. Give `shape=` or `grid=`.")
    return Grid(shape).shape


def _field_attributes(model: "Model", initial: Initial, grid: Grid | None) -> dict[str, Any]:
    mapping = {"grid_mapping": "crs"} if grid is not None and grid.crs is not None else {}
    return {
        field: initial.attributes(field) | dict(model.attributes.get(field, {})) | mapping
        for field in model.state
    }


def _checked(model: "Model") -> "Model":
    if not hasattr(model, "compile"):
        raise InvalidError(f"A {type(model).__name__} is not a `stratus.Model`.")
    return model


def _given(values: dict[str, Any]) -> dict[str, Any]:
    return {key: value for key, value in values.items() if value is not None}
