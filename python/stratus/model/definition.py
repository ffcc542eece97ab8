"""`Model`: what a user declares."""

import copy
import inspect
import keyword
from collections.abc import Callable, Mapping, Sequence
from numbers import Integral
from types import SimpleNamespace
from typing import Any, TypeVar

import numpy as np

from stratus.errors import ModelError
from stratus.grid import AXES
from stratus.model.compiled import CompiledModel, cache_key, compile_model
from stratus.model.fast_path import FastPath, examine
from stratus.model.folds import Fold, Ordered, Sum
from stratus.model.resolved import Margin, ResolvedModel

DTYPES = ("f4", "f8", "i4", "i8")
MAX_REACH = 128

Function = TypeVar("Function", bound=Callable[..., Any])
Reach = int | Sequence[int]


class Model:
    """An analysis or simulation on a grid, written as a `trigger` and an `aggregate`.

    In each iteration, `trigger(obs, state, emit)` runs for every live observation and emits
    transitions to the cells near it. Then `aggregate(cell, total)` runs for every cell and updates
    it from what it received. Both see only the state of the iteration before.

    Args:
        state: A cell's fields, each "f4", "f8", "i4" or "i8".
        observation: An observation's fields. `z`, `y` and `x` are implied, as "f4" unless given.
        transition: What a trigger emits, each field a `Sum`, `Min`, `Max` or `Ordered`.
        reach: How far from an observation's nearest cell its trigger emits, in cells: one number,
            or one for each axis.
        lifetime: How many iterations a batch takes part in; `None` for all that follow.
        read: How far from that cell a trigger reads `state[...]`. The default is `reach`, or 1.
        neighbours: How far from its own cell `aggregate(cell, total, state)` reads `state`.
        statistics: Exact sums over each iteration's observations, which `emit.statistics` adds to.
        parameters: Numbers and arrays that the functions read as `state.parameters.name`.
        attributes: For each field of the state, what output says of it, such as its `units`.
        cross_check: Whether to compare the compiled model with plain Python before its first run.
    """

    def __init__(
        self,
        state: Mapping[str, Any],
        observation: Mapping[str, Any] | None = None,
        transition: Mapping[str, Fold] | None = None,
        reach: Reach = 0,
        lifetime: int | None = 1,
        *,
        read: Reach | None = None,
        neighbours: Reach = 0,
        statistics: Mapping[str, Sum] | None = None,
        parameters: Mapping[str, Any] | None = None,
        attributes: Mapping[str, Mapping[str, Any]] | None = None,
        cross_check: bool = True,
    ) -> None:
        self.state = _fields("state", state, reserved=(*AXES, "iteration"))
        self.observation = dict.fromkeys(AXES, "f4") | _fields("observation", observation or {})
        self.transition = _folds("transition", transition or {}, Fold, "Sum, Min, Max or Ordered")
        self.statistics = _folds("statistics", statistics or {}, Sum, "Sum")
        self.reach = _reach("reach", reach)
        self.read = None if read is None else _reach("read", read)
        self.neighbours = _reach("neighbours", neighbours)
        self.lifetime = lifetime
        self.parameters = SimpleNamespace(**dict(parameters or {}))
        self.attributes = _attributes(attributes or {}, self.state)
        self.cross_check = cross_check
        self.trigger_function: Callable[..., Any] | None = None
        self.aggregate_function: Callable[..., Any] | None = None
        if not self.state:
            raise ModelError("A model's state needs a field, such as state={'t': 'f4'}.")
        if not (lifetime is None or (isinstance(lifetime, Integral) and 1 <= lifetime <= 2**48)):
            raise ModelError(f"lifetime must be a number of iterations or None, not {lifetime!r}.")
        if len({isinstance(fold, Ordered) for fold in self.transition.values()}) > 1:
            raise ModelError("Make every field of the transition Ordered(), or none of them.")

    def trigger(self, function: Function) -> Function:
        """Decorates `trigger(obs, state, emit)`."""
        self.trigger_function = _function(function, "trigger(obs, state, emit)", counts=(3,))
        return function

    def aggregate(self, function: Function) -> Function:
        """Decorates `aggregate(cell, total)` or `aggregate(cell, total, state)`."""
        self.aggregate_function = _function(function, "aggregate(cell, total)", counts=(2, 3))
        return function

    def with_parameters(self, **values: Any) -> "Model":
        """A copy of this model in which some parameters have other values."""
        if unknown := sorted(values.keys() - vars(self.parameters).keys()):
            known = ", ".join(vars(self.parameters)) or "none"
            raise ModelError(f"This model has no parameter {unknown[0]!r}. It has: {known}.")
        changed = copy.copy(self)
        changed.parameters = SimpleNamespace(**(vars(self.parameters) | values))
        return changed

    def resolve(self, ndim: int = 3) -> ResolvedModel:
        """The declaration, for a grid of `ndim` dimensions. Raises if the model is incomplete."""
        if ndim not in (1, 2, 3):
            raise ModelError(f"A grid has 1, 2 or 3 dimensions, not {ndim}.")
        if self.aggregate_function is None:
            raise ModelError("The model has no aggregate. Decorate one with @model.aggregate.")
        if self.trigger_function is None and (self.transition or self.statistics):
            raise ModelError("The model has no trigger. Decorate one with @model.trigger.")
        emit = _margin("reach", self.reach, ndim)
        read = [max(cells, 1) for cells in emit[-ndim:]] if self.read is None else self.read
        return ResolvedModel(
            ndim,
            self.state,
            self.observation,
            self.transition,
            self.statistics,
            emit=emit,
            read=_margin("read", read, ndim),
            neighbours=_margin("neighbours", self.neighbours, ndim),
        )

    def compile(self, ndim: int = 3) -> CompiledModel:
        """Compiles the model for a grid of `ndim` dimensions.

        Whatever the functions take from outside, such as constants, tables and helper functions,
        is frozen as it is now.
        """
        return compile_model(self.resolve(ndim), self.lifetime, **self._code())

    def _compile_as_in_0_2(self, ndim: int) -> CompiledModel:
        """What release 0.2 made of this model. It serves only to recognise a stored model."""
        return compile_model(self.resolve(ndim), self.lifetime, **self._code(), as_in_0_2=True)

    def fast_path(self, ndim: int = 3) -> FastPath:
        """Whether nodes take the fast path for this model, and if not, which lines prevent it.

        Print the result, or use it as a boolean. Both paths give the same bits.
        """
        return examine(self.compile(ndim))

    def cache_key(self, ndim: int = 3) -> str:
        """The `key` that `compile` would give now. It changes with anything that the code uses."""
        return cache_key(self.resolve(ndim), **self._code())

    def _code(self) -> dict[str, Any]:
        return {
            "trigger": self.trigger_function,
            "aggregate": self.aggregate_function,
            "parameters": self.parameters,
        }

    def __repr__(self) -> str:
        own = {k: v for k, v in self.observation.items() if k not in AXES or v != "f4"}
        shown: dict[str, Any] = {"state": self.state, "observation": own}
        shown |= {"transition": self.transition, "reach": self.reach, "lifetime": self.lifetime}
        for name in ("read", "neighbours", "statistics"):
            if value := getattr(self, name):
                shown[name] = value
        if parameters := vars(self.parameters):
            shown["parameters"] = parameters
        return "Model(\n" + "".join(f"    {k}={v!r},\n" for k, v in shown.items()) + ")"


def _check_names(what: str, given: Mapping[str, Any], reserved: Sequence[str] = ()) -> None:
    if not isinstance(given, Mapping):
        raise ModelError(f"{what} must be a dict with an entry for each field, not {given!r}.")
    for name in given:
        plain = isinstance(name, str) and name.isidentifier() and not keyword.iskeyword(name)
        if not plain or name.startswith("_") or name in reserved:
            raise ModelError(f"A field of {what} cannot be called {name!r}. Choose another name.")


def _fields(what: str, given: Mapping[str, Any], reserved: Sequence[str] = ()) -> dict[str, str]:
    _check_names(what, given, reserved)
    fields = {}
    for name, dtype in given.items():
        try:
            fields[name] = np.dtype(dtype).str[1:]
        except (TypeError, ValueError):
            fields[name] = ""
        if fields[name] not in DTYPES:
            raise ModelError(f"{what} field {name!r} is {dtype!r}. Use one of {', '.join(DTYPES)}.")
    return fields


def _folds(what: str, given: Mapping[str, Any], kind: Any, choices: str) -> dict[str, Any]:
    _check_names(what, given)
    for name, fold in given.items():
        if not isinstance(fold, kind):
            raise ModelError(f"{what} field {name!r} is {fold!r}. Use {choices}, as in Sum().")
    return dict(given)


def _attributes(given: Mapping[str, Any], state: Mapping[str, str]) -> dict[str, dict[str, Any]]:
    _check_names("attributes", given)
    for name, own in given.items():
        if name not in state or not isinstance(own, Mapping):
            example = {next(iter(state), "t"): {"units": "K"}}
            raise ModelError(f"attributes go by field of the state, as in {example}, not {name!r}.")
    return {name: dict(own) for name, own in given.items()}


def _reach(what: str, given: Any) -> int | tuple[int, ...]:
    several = isinstance(given, tuple | list)
    for cells in given if several else [given]:
        if not (isinstance(cells, Integral) and 0 <= int(cells) <= MAX_REACH):
            raise ModelError(f"{what} must be whole cells from 0 to {MAX_REACH}, not {given!r}.")
    return tuple(map(int, given)) if several else int(given)


def _margin(what: str, reach: Reach, ndim: int) -> Margin:
    cells = (reach,) * ndim if isinstance(reach, int) else tuple(reach)
    if len(cells) != ndim:
        raise ModelError(f"{what} is {reach}, but the grid has {ndim} dimensions.")
    return (0,) * (3 - ndim) + cells


def _function(function: Any, form: str, counts: tuple[int, ...]) -> Callable[..., Any]:
    # Numba keeps the plain function in `py_func`.
    function = getattr(function, "py_func", function)
    if not inspect.isfunction(function) or function.__code__.co_argcount not in counts:
        raise ModelError(f"{function!r} must be a function of the form {form}.")
    return function
