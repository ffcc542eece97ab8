"""Turns a model for a mesh into an ordinary one on the mesh's grid of slots.

Its reaches become numbers of slots, it gets the mesh's hidden fields, and its functions are wrapped
so that they see `mesh_interface`. Nodes, the reference and the cross-check need know no more.
"""

import copy
import math
from collections.abc import Collection
from typing import TYPE_CHECKING, Any

import numpy as np

from stratus.errors import ModelError
from stratus.levels import Levels
from stratus.mesh import Mesh
from stratus.mesh.layout import HIDDEN_STATE
from stratus.mesh.rows import hidden_fields
from stratus.mesh.sphere import chord_of
from stratus.mesh.ugrid import NAMES
from stratus.model import mesh_interface
from stratus.model.mesh_interface import Geometry, Interpolated, Observation, sweep_on, trigger_on
from stratus.model.resolved import MAX_EMIT_REACH, MAX_REACH

if TYPE_CHECKING:
    from stratus.model.definition import Model


def on_slots(model: "Model", mesh: Mesh) -> "Model":
    """Raises a `ModelError` if the model cannot run on the mesh."""
    _check_names(model, mesh)
    made = copy.copy(model if mesh.heights is None else model.with_heights(None, "f8"))
    made.made_for, made.is_on_slots = mesh, True
    made.state = made.state | HIDDEN_STATE
    made.observation = model.observation | {"z": "f8", "y": "f4", "x": "f4"} | hidden_fields(mesh)
    reaches = {name: _Reach(f"Kind {name!r}", it, mesh) for name, it in model.kinds.items()}
    widest = _Reach("`reach`", model.reach, mesh)
    for name in (name for name, it in reaches.items() if it.is_beyond(widest)):
        raise ModelError(
            f"Kind {name!r} reaches {model.kinds[name]}, beyond the model's {model.reach}."
        )
    made.reach, made.kinds = widest.slots, {name: it.slots for name, it in reaches.items()}
    made.read, reads_nearby = _read(model, widest, mesh)
    made.neighbours = _neighbours(model.neighbours, mesh)
    used = list(reaches.values()) or [widest]
    geometry = Geometry(
        radius=mesh.radius,
        has_levels=len(mesh.shape) == 2,
        levels=mesh.levels and np.array(mesh.levels),
        has_kinds=bool(reaches),
        chords=np.array([it.chord for it in used]),
        verticals=np.array([it.vertical for it in used]),
        reads_nearby=reads_nearby,
        at_nearest=mesh._at_nearest,
        patches=mesh._patches if model.trigger_function else None,
        up=mesh._layout.up,
        interpolated=_interpolated([*made.state.keys() - HIDDEN_STATE.keys(), *model.scratch]),
    )
    if model.trigger_function:
        declared = [*model.observation, *(() if geometry.has_levels else ["height"])]
        made.trigger_function = trigger_on(model.trigger_function, geometry, _observation(declared))
    if model.aggregate_function:
        made.aggregate_function = sweep_on(model.aggregate_function, geometry, is_stage=False)
    made.stages = tuple(
        stage._replace(
            function=sweep_on(stage.function, geometry, is_stage=True),
            neighbours=None if stage.neighbours is None else _neighbours(stage.neighbours, mesh),
        )
        for stage in model.stages
    )
    return made


class _Reach:
    """A reach of metres, or of `(vertical, metres)`. A whole number along z counts levels."""

    def __init__(self, what: str, given: Any, mesh: Mesh) -> None:
        vertical, metres = _parts(what, given, mesh)
        if metres and not isinstance(metres, float):
            raise ModelError(
                f"{what} is {given}, which counts cells. On a mesh, give metres as a float such as "
                "15e3, or `(levels, metres)`, and use `obs.distance(cell)`."
            )
        self.chord = chord_of(metres / mesh.radius) if metres else math.inf
        self.vertical = vertical if isinstance(vertical, float) else math.inf
        across = mesh._layout.reach(self.chord, mesh._at_nearest) if metres else (0, 0)
        if max(across) > MAX_EMIT_REACH:
            raise ModelError(
                f"{what} reaches {metres / 1000:g} km, which on {mesh} is as far as "
                f"{max(across)} cells of a grid. It may reach {MAX_EMIT_REACH}."
            )
        self.metres, self.slots = metres, (*_levels(vertical, mesh), *across)

    def is_beyond(self, other: "_Reach") -> bool:
        return self.metres > other.metres or bool(np.greater(self.slots, other.slots).any())


def _parts(what: str, given: Any, mesh: Mesh) -> tuple[Any, Any]:
    """The vertical and the horizontal part of a reach. One number is both."""
    if not isinstance(given, tuple):
        return given if len(mesh.shape) == 2 else 0, given
    if len(given) == len(mesh.shape) + 1 and given[-1] == given[-2]:
        given = given[:-1]
    if len(given) != len(mesh.shape):
        form = "`(vertical, horizontal)` or one number" if len(mesh.shape) == 2 else "one number"
        raise ModelError(f"{what} is {given}, but on this mesh it is {form}.")
    return given[0] if given[1:] else 0, given[-1]


def _levels(vertical: Any, mesh: Mesh) -> tuple[int, ...]:
    """The reach along z in levels, if the mesh has any."""
    if (levels := Levels.of(mesh)) is None:
        return ()
    count = levels.reach(vertical) if isinstance(vertical, float) else vertical
    return (min(count, mesh.shape[0] - 1),)


def _read(model: "Model", reach: _Reach, mesh: Mesh) -> tuple[tuple[int, ...], bool]:
    """How far a trigger may read, and whether that includes every cell that it may emit to."""
    if model.trigger_function is None:
        return (0,) * len(reach.slots), False
    vertical, across = _parts("`read`", model.read or 0, mesh)
    reads_nearby = not reach.metres or model.read is None or bool(across)
    reads_nearby &= max(reach.slots) <= MAX_REACH
    levels = (max(it, mesh._level_shift + 1) for it in _levels(vertical, mesh))
    corners = mesh._layout.reach(None, mesh._at_nearest)
    least = (*(min(it, mesh.shape[0] - 1) for it in levels), *corners)
    if max(least) > MAX_REACH:
        raise ModelError(
            f"On {mesh}, this model's triggers would read {max(least)} cells away, and may read "
            f"{MAX_REACH}. The mesh has too many levels, or its spacing is too uneven."
        )
    return tuple(map(max, least, reach.slots)) if reads_nearby else least, reads_nearby


def _neighbours(given: Any, mesh: Mesh) -> tuple[int, ...]:
    """One number counts only along z. Code that reads sideways is refused, with its line."""
    vertical = given[0] if isinstance(given, tuple) else given
    return (*(vertical,) * (len(mesh.shape) - 1), 0, 0)


def _check_names(model: "Model", mesh: Mesh) -> None:
    for name in {*model.state, *model.scratch} & {*NAMES, mesh.dimension, "distance"}:
        raise ModelError(f"On a mesh, `{name}` has a meaning of its own. Rename that field.")
    for name in model.observation.keys() & {"distance", "candidates", "nearest", "place"}:
        raise ModelError(f"On a mesh, `obs.{name}` has a meaning of its own. Rename that field.")


def _observation(declared: Collection[str]) -> type:
    """The changes to `obs`, without those that have the name of a field."""
    own = {name: it for name, it in mesh_interface.UNLESS_DECLARED.items() if name not in declared}
    return type("Observation", (Observation,), own)


def _interpolated(names: Collection[str]) -> type:
    own = {name: mesh_interface.interpolated_field(name) for name in names}
    return type("cell", (Interpolated,), own)
