"""Which arguments a model's functions are called with."""

import inspect
from collections.abc import Callable
from typing import Any, NamedTuple

from stratus.errors import ModelError


class Form(NamedTuple):
    """The arguments that a kind of function can take. It may leave out those after `fewest`."""

    kind: str
    names: tuple[str, ...]
    fewest: int

    def checked(self, function: Any) -> Callable[..., Any]:
        """The plain function, if it has this form."""
        # Numba keeps the plain function in `py_func`.
        function = getattr(function, "py_func", function)
        if not inspect.isfunction(function) or not (
            self.fewest <= self.taken_by(function) <= len(self.names)
        ):
            form = f"{self.kind}({', '.join(self.names[: max(self.fewest, 2)])})"
            raise ModelError(f"{function!r} must be a function of the form {form}.")
        return function

    def taken_by(self, function: Any) -> int:
        """How many of the arguments a function gets.

        A parameter keeps its default, unless it has the name of the argument in its place.
        """
        code, defaults = function.__code__, function.__defaults__ or ()
        count = code.co_argcount - len(defaults)
        for place, default in enumerate(defaults, count):
            name = code.co_varnames[place]
            if default is None and place == count and (name,) == self.names[place : place + 1]:
                count += 1
            elif name in self.names:
                raise ModelError(
                    f"`{name}` of `{code.co_name}` has a default, but is also the name of an "
                    f"argument of {self.kind}({', '.join(self.names)}). Rename it, or give it "
                    "that place and no default."
                )
        return count


TRIGGER = Form("trigger", ("obs", "state", "emit"), 3)
AGGREGATE = Form("aggregate", ("cell", "total", "state", "emit"), 2)
STAGE = Form("stage", ("cell", "state"), 1)


def taken_by_sweep(function: Any, is_stage: bool) -> int:
    """How many arguments an aggregate gets, or the stage that takes its place."""
    return (STAGE if is_stage else AGGREGATE).taken_by(function)


def takes_emit(function: Any, is_stage: bool) -> bool:
    """Whether an aggregate can add to the statistics. A stage cannot."""
    return taken_by_sweep(function, is_stage) == len(AGGREGATE.names)
