"""Fields with no vertical axis.

Every cell has every field, so each level of a column holds a copy of such a field, and output shows
one. A sweep that assigns it is followed by a stage that copies the first level to the others.
"""

import copy
import functools
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any

from stratus.errors import ModelError
from stratus.model import stages
from stratus.model.redefinition import Stage
from stratus.model.resolved import MAX_REACH

if TYPE_CHECKING:
    from stratus.model.definition import Model

#: The attribute that marks such a field, in a model and in a simulation's metadata.
MARK = "stratus_surface"


@dataclass(frozen=True)
class Surface:
    """The type of a field of the state that has one value in each column, as in `Surface("f4")`.

    A function reads it at any level. The value that it is assigned at `z == 0` is the column's.
    """

    dtype: Any


def plain(state: Any) -> Any:
    """The types of a state's fields, as they are stored."""
    if not isinstance(state, Mapping):
        return state
    return {name: it.dtype if isinstance(it, Surface) else it for name, it in state.items()}


def is_marked(attributes: Mapping[str, Any] | None, shape: Sequence[int]) -> bool:
    """Whether a field with these attributes lacks the first axis of a grid of this shape."""
    return len(shape) == 3 and MARK in (attributes or {})


def on_levels(model: "Model", shape: Sequence[int]) -> "Model":
    """The model with the stages that keep each surface the same on all of a grid's levels."""
    names = [name for name in model.state if is_marked(model.attributes.get(name), shape)]
    if not names or shape[0] == 1 or model.copies_surfaces:
        return model
    own = iter(sorted(model.stages, key=lambda stage: stage.after))
    made: list[Stage] = []
    is_after = False
    for sweep in model.sweeps():
        compiled = sweep.compile()
        made += [next(own)] if compiled.resolved.stage else []
        is_after |= not compiled.resolved.stage
        lines = dict(zip(sweep.state, compiled.source["assignments"], strict=True))
        if assigned := tuple(name for name in names if lines[name]):
            made.append(Stage(_copier(assigned), (shape[0] - 1, 0, 0), 0, is_after))
    if len(made) > len(model.stages) and (
        len(made) > stages.MAX_STAGES or shape[0] > MAX_REACH + 1
    ):
        raise ModelError(
            f"Each function that assigns a Surface needs another stage. A model may have "
            f"{stages.MAX_STAGES} in all, and those need a grid of at most {MAX_REACH + 1} levels."
        )
    changed = copy.copy(model)
    changed.stages, changed.copies_surfaces = tuple(made), True
    return changed


@functools.cache
def _copier(names: tuple[str, ...]) -> Any:
    lines = [f"    cell.{name} = state[0, cell.y, cell.x].{name}" for name in names]
    scope: dict[str, Any] = {"__name__": __name__}
    exec(
        compile("\n".join(["def copy_surfaces(cell, state):", *lines]), "<Surface>", "exec"), scope
    )
    return scope["copy_surfaces"]
