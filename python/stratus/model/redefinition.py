"""What becomes of a stage that has the name of an earlier one.

A model may use one function twice, or make several stages from one `def`. A notebook's cell that
runs again makes the same calls, but must add nothing. So each stage records the script or cell that
added it, and two stages share a name only if one run of that added both.
"""

import inspect
from collections.abc import Callable
from types import CodeType
from typing import Any, NamedTuple

import numpy as np

from stratus.errors import ModelError

#: The top-level code that has added a stage. It is kept, so that no other code gets its `id`.
_SCRIPTS: dict[int, CodeType] = {}


class Stage(NamedTuple):
    function: Callable[..., Any]
    #: How far it reads, or `None` for the model's `neighbours`.
    neighbours: int | tuple[int, ...] | None
    #: The `present_run` that added it.
    run: int
    #: Whether it follows the aggregate.
    after: bool = False


def present_run() -> int:
    """A number for this run of the calling script, module or notebook's cell."""
    frame = inspect.currentframe()
    while frame and frame.f_code.co_name != "<module>":
        frame = frame.f_back
    if frame is None:
        return 0
    # IPython compiles each statement of a cell by itself.
    if (shell := frame.f_globals.get("get_ipython")) and shell():
        return shell().execution_count
    return id(_SCRIPTS.setdefault(id(frame.f_code), frame.f_code))


def with_stage(stages: tuple[Stage, ...], new: Stage) -> tuple[Stage, ...]:
    """The stages with `new` at their end, or in the place of the one that it defines again."""
    namesakes = [it for it in stages if _name(it) == _name(new)]
    if all(it.run == new.run and _is_another_use(it.function, new.function) for it in namesakes):
        return (*stages, new)
    (first, *others), code = namesakes, new.function.__code__
    is_new_def = first.function.__code__ is not code and code.co_qualname.isidentifier()
    if is_new_def and first.run != new.run and not others:
        return tuple(new if it is first else it for it in stages)
    raise ModelError(
        f"The model already has a stage `{code.co_qualname}`. To replace that, make the model "
        "again. To run both, give `model.stage` the option `again=True`."
    )


def _name(stage: Stage) -> tuple[str, str]:
    return stage.function.__module__, stage.function.__code__.co_qualname


def _is_another_use(old: Any, new: Any) -> bool:
    """Whether `new` is the same function, another lambda, or the same `def` with other values."""
    if old.__code__ is not new.__code__:
        return new.__code__.co_name == "<lambda>"
    return old is new or not all(map(_is_equal, _bound_values(old), _bound_values(new)))


def _bound_values(function: Any) -> list[Any]:
    defaults = *(function.__defaults__ or ()), *(function.__kwdefaults__ or {}).values()
    return [*defaults, *(function.__closure__ or ())]


def _is_equal(one: Any, other: Any) -> bool:
    try:
        return np.array_equal(*(getattr(it, "cell_contents", it) for it in (one, other)))
    except ValueError:  # A variable has no value yet.
        return True
