"""Where the cells of an analysis are, by the coordinates that its simulation gave it."""

import json
from typing import Any

import numpy as np

from stratus.errors import InvalidError
from stratus.grid import Grid
from stratus.mesh import sphere
from stratus.mesh.contents import PLACES_ATTRIBUTE
from stratus.placing.domain import Domain
from stratus.placing.vertical import Vertical, own_direction


def on_a_grid(state: Any) -> Domain:
    """Raises unless the state's cells are in their simulation's order."""
    if not {"y", "x"} <= state.sizes.keys():
        raise InvalidError(f"The state needs the dimensions y and x, but has {dict(state.sizes)}.")
    for axis in state.indexes.keys() & {"y", "x"}:
        if not _is_in_order(state[axis]):
            raise InvalidError(f"The state's {axis} is not in its grid's order. Sort it back.")
    _check_order(state)
    coordinates = {
        name: {"values": state[name].values, "attributes": state[name].attrs}
        for name in ("y", "x", "crs")
        if name in state.variables
    }
    grid = Grid.from_metadata([state.sizes[it] for it in "yx"], [False, False], coordinates)
    return Domain(Vertical.of_state(state), grid)


def on_a_mesh(state: Any) -> Domain:
    """The same for a state along a mesh's cells."""
    if "latitude" not in state.coords or "longitude" not in state.coords:
        raise InvalidError(
            "The files are on a mesh, so the state needs its `latitude` and `longitude` along "
            f"its cells. It has {dict(state.sizes)}."
        )
    domain = Domain.of_state_on_a_mesh(state)
    digest = domain.cells and sphere.digest_of(domain.cells.degrees)
    if state.attrs.get(PLACES_ATTRIBUTE, digest) != digest:
        raise InvalidError(
            "The state's cells have been cut or put in another order. Give all of it."
        )
    _check_order(state)
    return domain


def _check_order(state: Any) -> None:
    if "z" in state.indexes and not _is_in_order(state["z"]):
        raise InvalidError(
            "The state's levels are not in the order of the files. Sort them back, or give "
            '`state.drop_vars("z")` to write them as they come.'
        )
    own = state["member"].values.tolist()
    for first in json.loads(state.attrs.get("stratus_members", "[]")):
        if "member" in state.indexes and own != first and {*own} == {*first}:
            raise InvalidError(
                f"The state has the members {own}, but its simulation has {first}. Sort them back, "
                'or give `state.drop_vars("member")` to write them as they come.'
            )


def _is_in_order(coordinate: Any) -> bool:
    steps = np.diff(coordinate)
    return bool((steps * (own_direction(coordinate) or steps[:1]) > 0).all())
