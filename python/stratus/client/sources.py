"""Settles a simulation's grid, and completes and checks its model and initial state against it."""

from collections.abc import Mapping, Sequence
from typing import TYPE_CHECKING, Any

import numpy as np

from stratus.client.definition import checked, stated_shape
from stratus.client.initial import Initial
from stratus.client.mesh_initial import MeshInitial, own_mesh
from stratus.errors import ConflictError, InvalidError, ModelError
from stratus.grid import TOLERANCE, Grid, grid_of, heights_digest
from stratus.member_files import as_member_files
from stratus.mesh import mesh_of
from stratus.mesh.definition import stated_mesh
from stratus.model import surfaces

if TYPE_CHECKING:
    from stratus.client.simulation import Simulation
    from stratus.model import Model


def completed(
    model: "Model",
    initial: Any,
    grid: Any,
    existing: Mapping[str, Any] | None,
    shape: Sequence[int] | None = None,
    is_shared: bool = False,
) -> tuple["Model", Grid | None, Initial | None]:
    """The model with a field for any heights by column, the grid to state, and the cells."""
    files, model = as_member_files(initial), checked(model)
    if grid is None and existing is None:
        grid = mesh_of(model.made_for) or (files.grid if files else own_mesh(initial))
    if mesh := mesh_of(grid):
        if shape is not None and tuple(shape) != mesh.shape:
            raise InvalidError(f"`shape` is {shape}, but the mesh's is {mesh.shape}. Give one.")
        if any(surfaces.is_marked(it, mesh._grid.shape) for it in model.attributes.values()):
            raise ModelError("A mesh with levels cannot have a Surface yet. Use an ordinary field.")
        mesh = mesh if existing else mesh._anew()
        model = model.on(mesh)
        cells = None if initial is None else MeshInitial(initial, model, mesh, existing)
        return model, mesh._grid, cells
    if mesh_of(model.made_for):
        raise ModelError(f"The model was made for {model.made_for}, but the simulation has a grid.")
    shape = stated_shape(grid, shape)
    if grid is None and existing:
        _check_made_for(model, grid_of(existing))
        if stored_heights(existing):
            model = model.with_heights(getattr(files and files.grid, "heights", None))
    model = model.on(grid)
    if initial is None:
        return surfaces.on_levels(model, existing["shape"] if existing else shape or ()), grid, None
    source = Initial(initial, model, grid, shape, existing, is_shared)
    if grid is None and existing is None:
        if over_terrain := source.grid_over_terrain():
            return completed(model, initial, over_terrain, None, shape, is_shared)
        _check_made_for(model, source.grid or Grid(source.shape))
    return surfaces.on_levels(model, source.shape), grid, source


def resumed_on(simulation: "Simulation", grid: Any, model: "Model", initial: Any) -> Any:
    """The grid to state for a simulation that exists. One on a mesh keeps its own slots."""
    if not stated_mesh(simulation._description):
        return grid
    given = grid or checked(model).made_for
    if given is None and simulation._description["committed"] is None:
        given = files.grid if (files := as_member_files(initial)) else own_mesh(initial)
    if (mesh := mesh_of(given)) and (mesh := mesh._as_in(simulation._description)):
        return mesh
    if given is None and simulation._description["committed"] is not None:
        return simulation.grid
    raise ConflictError(
        f"{simulation.name} exists on another mesh, or with other heights. Give its own, which "
        f"is `cluster.open({simulation.name!r}).grid` once it is loaded, or choose another name."
    )


def stored_heights(description: Mapping[str, Any]) -> str | None:
    """The hash of a simulation's field `height`, if its grid's heights are that field."""
    has_field = any(field["name"] == "height" for field in description["model"]["state"])
    return heights_digest(description["metadata"].get("coordinates", {})) if has_field else None


def _check_made_for(model: "Model", grid: Grid) -> None:
    """Like `Model.on`, for a grid from coordinates, which are rounded and may lack an axis."""
    if not isinstance(own := model.made_for, Grid):
        return
    digest, own_digest = (heights_digest(it.to_metadata()) for it in (grid, own))
    is_same = own.shape == grid.shape and digest in (None, own_digest)
    if is_same and own.crs and own.crs.is_geographic and grid.crs:
        is_same = abs(grid.origin[-2] - own.origin[-2]) <= TOLERANCE * abs(own.mean_spacing[-2])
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
