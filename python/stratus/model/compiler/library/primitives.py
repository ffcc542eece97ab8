"""What the library needs from the compiler, beyond Python's own functions."""

import enum
import operator
from typing import Any

import numpy as np

from stratus.model.compiler.errors import UserCodeError
from stratus.model.compiler.flow import Flow
from stratus.model.compiler.registry import intrinsic, primitive
from stratus.model.compiler.values import (
    Choice,
    Generator,
    HeapList,
    Instance,
    Origin,
    describe,
    is_constant,
    number_type,
    python_type,
)

#: The default of a parameter that may also be given `None`.
ABSENT: Any = type("Absent", (), {})
#: `Py_TPFLAGS_SEQUENCE`, which `match` tests. Arrays have it only in recent versions of NumPy.
_SEQUENCE = 1 << 5


def _refuse(flow: Flow, advice: str, culprit: Any = ABSENT) -> None:
    """Refuses the model if compilation reaches this call. `{}` stands for the culprit."""
    flow.refuse(advice.format(describe(culprit)), culprit)


def _is_pushed(flow: Flow, value: Any) -> bool:
    """Whether an iterable can only be looped over, and not indexed."""
    return not issubclass(python_type(value), tuple | list | range | str | np.ndarray)


def _present(flow: Flow, value: Any) -> Any:
    """A value that is known not to be `ABSENT` here, without that among its options."""
    if value is ABSENT:
        flow.fail("ValueError: a value is missing")
    return value


def _as_key(flow: Flow, value: Any) -> Any:
    """A key of a dict or a set. Keys are found by their hashes, so a float32 is not rounded to."""
    if isinstance(value, Choice) and any(_as_key(flow, it) is not it for it in value.options):
        return flow.cases(value, lambda option: _as_key(flow, option))
    if type(value) is tuple:
        parts = tuple(_as_key(flow, it) for it in value)
        return value if all(map(operator.is_, parts, value)) else parts
    if getattr(number_type(value), "dtype", "") != "f4":
        return value
    return float(value) if is_constant(value) else value.value


def _hashed_parts(value: Any) -> tuple[Any, ...]:
    """The values from which Python computes this one's hash, or those that it may be."""
    if isinstance(value, Choice):
        return tuple(value.options)
    if isinstance(value, Instance) and python_type(value).__hash__ is tuple.__hash__:
        return value.values
    return value if isinstance(value, tuple) else ()


def _has_no_hash(flow: Any, value: Any) -> bool:
    if flow.may_be_array(value):
        if flow.is_array(value):
            return True
        flow.refuse_for_an_array(value, "a key cannot hold an array. Use `float` or `int` first.")
        return False
    return not isinstance(value, Choice) and python_type(value).__hash__ is None


def _may_be_unhashable(flow: Flow, value: Any) -> bool:
    if isinstance(value, HeapList) or _has_no_hash(flow, value):
        return True
    return any(_may_be_unhashable(flow, part) for part in _hashed_parts(value))


def _check_items(values: Any) -> None:
    for value in values:
        check_key(value)


def _check_key(flow: Any, value: Any) -> None:
    """Python hashes a key even if there is no other to compare it with."""
    if not _may_be_unhashable(flow, value):
        return
    if isinstance(value, Choice):
        flow.cases(value, lambda option: _check_key(flow, option))
    elif _has_no_hash(flow, value):
        flow.fail("TypeError: unhashable type: a key cannot hold a list, a dict, a set or an array")
    elif isinstance(value, HeapList):
        flow.invoke(_check_items, value)
    else:
        for part in _hashed_parts(value):
            _check_key(flow, part)


def _require_sequence(flow: Flow, arrays: Any) -> None:
    options = arrays.options if isinstance(arrays, Choice) else (arrays,)
    kinds = list, tuple, range, np.ndarray
    if all(issubclass(python_type(it), kinds) for it in options):
        return
    if isinstance(arrays, Choice):
        flow.cases(arrays, lambda option: _require_sequence(flow, option))
    else:
        flow.fail("TypeError: the arrays to join must be in a list or a tuple")


_require_sequence.takes_choices = True  # type: ignore[attr-defined]
_as_key.takes_choices = _check_key.takes_choices = True  # type: ignore[attr-defined]
as_key, check_key = primitive(_as_key), primitive(_check_key)
refuse, is_pushed, present = primitive(_refuse), primitive(_is_pushed), primitive(_present)
require_sequence = primitive(_require_sequence)
is_number = primitive(lambda flow, value: number_type(value) is not None)
is_known = primitive(lambda flow, value: is_constant(value))
is_generator = primitive(lambda flow, value: isinstance(value, Generator))
matches_sequence = primitive(lambda flow, value: bool(python_type(value).__flags__ & _SEQUENCE))
has_step = primitive(lambda flow, part: part.step is not None)


@intrinsic(isinstance, fold=False)
def is_instance(flow: Any, value: Any, classes: Any, /) -> bool:
    if not is_constant(classes):
        raise UserCodeError("`isinstance` needs constant classes.")
    type = number_type(value)
    answer = issubclass(python_type(value), classes)
    if type and flow.calls_for_the_user() and issubclass(np.ndarray, classes) != answer:
        # NumPy has one `True`, so its identity does not show that it came from an array.
        if flow.is_array(value) and not isinstance(value, np.bool_):
            return not answer
        if flow.may_be_array(value):
            flow.refuse_for_an_array(value, "this is an array on some paths. Use `float` first.")
    if type and not is_constant(value):
        possible: list[Any] = [int] * (type.may_be_integer or type.may_be_empty)
        possible += [bool] * (type.may_be_boolean and type.origin is not Origin.NUMPY)
        possible += [np.bool_] * (type.may_be_boolean and type.origin is Origin.NUMPY)
        possible += _subclasses(enum.IntFlag) if type.may_be_flag else []
        possible += [np.dtype(type.dtype).type] * (type.origin is Origin.EITHER)
        if any(issubclass(other, classes) != answer for other in possible):
            raise UserCodeError("the type of this number depends on the path that led here.")
    return answer


def _subclasses(cls: type) -> list[type]:
    return [cls, *(it for child in cls.__subclasses__() for it in _subclasses(child))]


@intrinsic(slice)
def make_slice(flow: Flow, first: Any, /, *others: Any) -> slice:
    if len(others) > 2:
        raise UserCodeError("`slice` takes at most three arguments.")
    return slice(first, *others)
