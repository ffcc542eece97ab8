"""Products in one process, whose bits every cluster must match."""

import json
import subprocess
from typing import Any, NoReturn

import xarray as xr

from stratus import binary
from stratus.client.coordinates import axis_of, periodic_axes
from stratus.errors import Error, InvalidError
from stratus.grid import AXES
from stratus.mesh.contents import PLACES_ATTRIBUTE
from stratus.products.on_mesh import MeshSource, recipe_for
from stratus.products.sources import Source


def derive(state: xr.Dataset, /, **products: Any) -> xr.Dataset:
    """The same as `Simulation.derive`, in this process, for a Dataset such as an export."""
    if not isinstance(state, xr.Dataset):
        raise InvalidError(f"Give the state as a Dataset, not as a {type(state).__name__}.")
    is_on_a_mesh = (
        PLACES_ATTRIBUTE in state.attrs and getattr(state.get("latitude"), "ndim", 0) == 1
    )
    source = MeshSource.in_one_row(state) if is_on_a_mesh else _on_a_grid(state)
    recipe = recipe_for(products, source, _no_other_commit)
    job = {"recipe": recipe.json, "grid": {"shape": source.shape, "periodic": [False] * 3}}
    given = b"".join([json.dumps(job).encode(), b"\n", *(it.data for it in recipe.arrays)])
    done = subprocess.run([binary.path(), "derive"], input=given, capture_output=True, check=False)
    if done.returncode != 0:
        why = done.stderr.decode(errors="replace").strip() or "Is memory short?"
        raise (InvalidError if "not valid" in why else Error)(f"Nothing was derived. {why}")
    return recipe.dataset(done.stdout)


def _on_a_grid(state: xr.Dataset) -> Source:
    found = {axis_of(state, dim): str(dim) for dim in state.dims}
    dims = [found[axis] for axis in AXES if axis in found]
    if not dims or any(axis not in found for axis in AXES[-len(dims) :]):
        raise InvalidError(f"A state lies along (z, y, x), (y, x) or x, not {tuple(state.dims)}.")
    return Source(state, dims, periodic_axes(state, [state.sizes[dim] for dim in dims]))


def _no_other_commit(*_: Any) -> NoReturn:
    raise InvalidError("`at` needs a cluster. Give the other state's field as a DataArray.")
