"""Constant folding. Python itself computes the result, so it is exactly Python's."""

import enum
from collections.abc import Callable
from typing import Any

import numpy as np

from stratus.model.compiler.flow import Flow
from stratus.model.compiler.values import ConstantList

_IMMUTABLE = (int, float, complex, str, type(None), enum.Enum, range, np.number, np.bool_, np.dtype)
_CONTAINERS = (list, dict, set, frozenset, np.ndarray)


def _is_data(value: Any, containers: tuple[type, ...] = ()) -> bool:
    if isinstance(value, slice):
        return _is_data((value.start, value.stop, value.step))
    if isinstance(value, tuple):
        return type(value) is not ConstantList and all(_is_data(it, containers) for it in value)
    return isinstance(value, (*_IMMUTABLE, *containers))


def _protected(value: Any) -> Any:
    """A function that is given a table as `out=` must not change the user's own."""
    if isinstance(value, np.ndarray):
        value = value.view()
        value.flags.writeable = False
    return value


def fold(flow: Flow, function: Callable[..., Any], /, *arguments: Any, **keywords: Any) -> Any:
    """Calls a function that has no effects, if its arguments are constants.

    Returns `NotImplemented` if they are not, if the function does not take them, or if the result
    could be changed later, since each execution must then make its own.
    """
    if not _is_data((*arguments, *keywords.values()), (*_CONTAINERS, type)):
        return NotImplemented
    try:
        with np.errstate(all="ignore"):
            named = {name: _protected(value) for name, value in keywords.items()}
            result = function(*map(_protected, arguments), **named)
    except TypeError:
        return NotImplemented
    except (ArithmeticError, LookupError, ValueError) as error:
        flow.fail(f"{type(error).__name__}: {error}")
    return result if _is_data(result) else NotImplemented
