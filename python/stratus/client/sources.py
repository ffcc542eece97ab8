"""Settles a simulation's grid, and completes and checks its model and initial state against it."""

from collections.abc import Mapping, Sequence
from typing import TYPE_CHECKING, Any

import numpy as np

from stratus.client.definition import checked, stated_shape
from stratus.client.initial import Initial
from stratus.errors import ModelError
from stratus.grid import Grid, grid_of, heights_digest
from stratus.member_files import as_member_files

if TYPE_CHECKING:
    from stratus.model import Model


def completed(
    model: "Model",
    initial: Any,
    grid: Grid | None,
    existing: Mapping[str, Any] | None,
    shape: Sequence[int] | None = None,
    is_shared: bool = False,
) -> tuple["Model", Grid | None, Initial | None]:
    """The model with a field for any heights by column, the grid to state, and the cells."""
    files, model = as_member_files(initial), checked(model)
    if grid is None and existing is None and files:
        grid = files.grid
    shape = stated_shape(grid, shape)
    if grid is None and existing:
        _check_made_for(model, grid_of(existing))
        if stored_heights(existing):
            model = model.with_heights(getattr(files and files.grid, "heights", None))
    model = model.on(grid)
    if initial is None:
        return model, grid, None
    source = Initial(initial, model, grid, shape, existing, is_shared)
    if grid is None and existing is None:
        if over_terrain := source.grid_over_terrain():
            return completed(model, initial, over_terrain, None, shape, is_shared)
        _check_made_for(model, source.grid or Grid(source.shape))
    return model, grid, source


def stored_heights(description: Mapping[str, Any]) -> str | None:
    """The hash of a simulation's field `height`, if its grid's heights are that field."""
    has_field = any(field["name"] == "height" for field in description["model"]["state"])
    return heights_digest(description["metadata"].get("coordinates", {})) if has_field else None


def _check_made_for(model: "Model", grid: Grid) -> None:
    """Like `Model.on`, for a grid from coordinates, which are rounded and may lack an axis."""
    if (own := model.made_for) is None:
        return
    digest, own_digest = (heights_digest(it.to_metadata()) for it in (grid, own))
    is_same = own.shape == grid.shape and digest in (None, own_digest)
    for axis, centres in grid.coordinates().items():
        if is_same and not np.array_equal(centres, np.arange(len(centres))):
            gaps = np.diff([centres, own.coordinates()[axis]])
            gaps = gaps if axis == "z" else abs(gaps)
            is_same = np.allclose(gaps[0], gaps[1], rtol=1e-3, atol=0)
    if not is_same:
        raise ModelError(
            f"The model was made for {own}, and not for the simulation's {grid}. Make it again "
            "with that grid."
        )
