"""Numba types for the objects that a model's functions are given.

At run time each is only a pointer to the current `Scope`. Its type says what it shows of that.
"""

import operator
from collections import namedtuple
from typing import Any

import numpy as np
from numba import from_dtype, types
from numba.core.errors import TypingError
from numba.core.imputils import lower_constant
from numba.core.typing import templates
from numba.extending import models, register_model

from stratus.grid import AXES
from stratus.model.compiler.unit import Unit

KEYWORDS = "write each value as a keyword, as in `emit(k, j, i, t=1)`, and not in a dict."
ONLY_FOR = "`nearby(obs)` can only be what a `for` loops over, with nothing wrapped round it."


class Mistake(TypingError):
    """An error in the user's code, already put in the user's terms."""

    def __init__(self, advice: str, loc: Any = None) -> None:
        super().__init__(f"<<{advice}>>", loc=loc)


def compile_for(dispatcher: Any, *kinds: types.Type) -> Any:
    """Numba's result for a function whose remaining parameters take their defaults."""
    _, _, kinds, _ = dispatcher.get_call_template(kinds, {})
    return dispatcher.overloads[tuple(kinds)]


def widened(dtype: str) -> types.Type:
    """The type in which a field's arithmetic is done."""
    return types.float64 if dtype.startswith("f") else types.int64


class View(types.Type):
    """An object with fixed attributes."""

    def __init__(self, name: str, attributes: dict[str, types.Type]) -> None:
        super().__init__(f"stratus.{name}")
        self.label = name.rpartition(":")[2]
        self.attributes = attributes


class Method(View, types.Callable):
    """A view that can be called. `check` gives the type of the result."""

    def __init__(self, name: str, check: Any, **attributes: types.Type) -> None:
        super().__init__(name, attributes)
        self.check = check

    def get_call_type(self, context: Any, args: Any, kws: Any) -> Any:
        return templates.signature(self.check(list(args), dict(kws)), *args)

    def get_call_signatures(self) -> Any:
        return (), False

    def get_impl_key(self, sig: Any) -> Any:
        return self


class Nearby(types.SimpleIteratorType):
    """The result of `nearby(obs)`."""


for _kind in (View, Method, Nearby):
    register_model(_kind)(models.OpaqueModel)


@lower_constant(Method)
def _no_scope(context: Any, *_: Any) -> Any:
    """`nearby` is a global, and takes its scope from its argument."""
    return context.get_dummy_value()


class Views:
    """The types for one model."""

    def __init__(self, unit: Unit) -> None:
        layout = self.layout = unit.layout
        state = {name: widened(dtype) for name, dtype in layout.state.items()}
        fields = namedtuple("state", state)  # type: ignore[misc]
        fields._is_cell = True  # type: ignore[attr-defined]
        self.stored = types.BaseTuple.from_types(list(state.values()), fields)
        self.interpolated = types.BaseTuple.from_types([types.float64] * len(state), fields)
        index = types.int64 if layout.ndim == 1 else types.UniTuple(types.int64, layout.ndim)
        self.cells = Nearby("stratus.cells", index)
        self.nearby = Method("nearby", self._nearby)

        self.obs = View("obs", {k: widened(v) for k, v in layout.observation.items()})
        self.cell = View("cell", state | dict.fromkeys([*AXES, "iteration"], types.int64))
        self.total: types.Type = View("total", dict.fromkeys(layout.transition, types.float64))
        if layout.ordered:
            transition = np.dtype([(name, "f8") for name in layout.transition], align=True)
            self.total = types.Array(from_dtype(transition), 1, "C")
        self.emit = Method(
            "emit",
            self._emit,
            spread=Method("emit.spread", self._spread),
            statistics=Method("emit.statistics", self._statistics),
        )
        self.trigger_state, self.aggregate_state = (
            View(
                f"{function}:state",
                {
                    "interpolate": Method(f"{function}:interpolate", self._interpolate),
                    "iteration": types.int64,
                    "shape": types.UniTuple(types.int64, layout.ndim),
                    "parameters": types.Module(unit.parameters),
                },
            )
            for function in ("trigger", "aggregate")
        )

    def check_place(self, what: str, given: list[Any], whole: bool) -> None:
        """A place is one number for each axis, as arguments or as one tuple."""
        if len(given) == 1 and isinstance(given[0], types.BaseTuple):
            given = list(given[0])
        kinds = types.Integer if whole else (types.Integer, types.Float)
        ndim = self.layout.ndim
        if len(given) != ndim or not all(isinstance(kind, kinds) for kind in given):
            wanted = f"{ndim} {'integer' if whole else 'number'}{'s' * (ndim > 1)}"
            got = ", ".join(str(types.unliteral(kind)) for kind in given)
            raise Mistake(f"{what} takes {wanted} on a grid of {ndim} dimensions, not ({got}).")

    def refuse_name_as_index(self, subject: Any, index: Any) -> None:
        """Tables and Datasets take `["t"]`, so users try it here."""
        if not isinstance(index, types.StringLiteral | types.UnicodeType):
            return
        if subject in (self.trigger_state, self.aggregate_state, self.stored, self.interpolated):
            raise Mistake("a field is an attribute of a cell, as in `state[k, j, i].t`.")
        if isinstance(subject, View):
            raise Mistake(f"a field is an attribute, as in `{subject.label}.t`, and not a key.")

    def _nearby(self, args: list[Any], kws: dict[str, Any]) -> types.Type:
        if args != [self.obs] or kws:
            raise Mistake("nearby takes the observation, as in `nearby(obs)`.")
        return self.cells

    def _interpolate(self, args: list[Any], kws: dict[str, Any]) -> types.Type:
        if args != [self.obs] or kws:
            self.check_place("state.interpolate", args, whole=False)
        return self.interpolated

    def _emit(self, args: list[Any], kws: dict[str, Any]) -> types.Type:
        if any(isinstance(kind, types.DictType | types.LiteralStrKeyDict) for kind in args):
            raise Mistake(KEYWORDS)
        self.check_place("emit", args, whole=True)
        return _check_values("transition", kws, self.layout.transition)

    def _spread(self, args: list[Any], kws: dict[str, Any]) -> types.Type:
        windows = args[1:]
        callable_windows = all(isinstance(window, types.Dispatcher) for window in windows)
        if (
            args[:1] != [self.obs]
            or len(windows) not in (1, self.layout.ndim)
            or not callable_windows
        ):
            raise Mistake("emit.spread takes `obs`, then one function or one for each axis.")
        for window in windows:
            result = compile_for(window.dispatcher, types.float64).signature.return_type
            if not _is_number(result):
                raise Mistake(f"a window must always return a number, not {result}.")
        return _check_values("transition", kws, self.layout.transition)

    def _statistics(self, args: list[Any], kws: dict[str, Any]) -> types.Type:
        if args:
            raise Mistake("emit.statistics takes only named values.")
        return _check_values("statistics", kws, self.layout.statistics)

    def register(self) -> None:
        """Teaches Numba these types' attributes, and `state[...]`."""
        views = self

        class Attributes(templates.AttributeTemplate):
            key = View

            def generic_resolve(self, view: View, name: str) -> types.Type | None:
                if name not in view.attributes and not name.startswith("__"):
                    known = ", ".join(view.attributes) or "nothing"
                    raise Mistake(f"`{view.label}` has no `{name}`. It has: {known}.")
                return view.attributes.get(name)

        class Subscript(templates.AbstractTemplate):
            def generic(self, args: Any, kws: Any) -> Any:
                views.refuse_name_as_index(*args[:2])
                if args[0] not in (views.trigger_state, views.aggregate_state):
                    return None
                views.check_place("state[...]", [args[1]], whole=True)
                return templates.signature(views.stored, *args)

        class Assignment(templates.AbstractTemplate):
            def generic(self, args: Any, kws: Any) -> None:
                views.refuse_name_as_index(*args[:2])

        templates.infer_getattr(Attributes)
        templates.infer_global(operator.getitem)(Subscript)
        templates.infer_global(operator.setitem)(Assignment)


def _is_number(kind: types.Type) -> bool:
    return isinstance(kind, types.Integer | types.Float | types.Boolean)


def _check_values(what: str, given: dict[str, Any], declared: dict[str, Any]) -> types.Type:
    for name, kind in given.items():
        if name not in declared:
            known = ", ".join(declared) or "nothing"
            raise Mistake(f"`{name}` is not a field of the model's {what}, which has: {known}.")
        if not _is_number(kind):
            raise Mistake(f"`{name}` must be a number, not {kind}.")
    return types.none
