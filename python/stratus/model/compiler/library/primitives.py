"""What the library needs from the compiler, beyond Python's own functions."""

from typing import Any

import numpy as np

from stratus.model.compiler.errors import UserCodeError
from stratus.model.compiler.flow import Flow
from stratus.model.compiler.registry import intrinsic, primitive
from stratus.model.compiler.values import (
    Generator,
    Origin,
    describe,
    is_constant,
    number_type,
    python_type,
)

#: The default of a parameter that may also be given `None`.
ABSENT: Any = type("Absent", (), {})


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


refuse, is_pushed, present = primitive(_refuse), primitive(_is_pushed), primitive(_present)
is_number = primitive(lambda flow, value: number_type(value) is not None)
is_known = primitive(lambda flow, value: is_constant(value))
is_generator = primitive(lambda flow, value: isinstance(value, Generator))


@intrinsic(isinstance, fold=False)
def is_instance(flow: Flow, value: Any, classes: Any, /) -> bool:
    if not is_constant(classes):
        raise UserCodeError("`isinstance` needs constant classes.")
    type = number_type(value)
    answer = issubclass(python_type(value), classes)
    if type and (type.may_be_integer or type.origin is Origin.EITHER) and not is_constant(value):
        possible = [int] * type.may_be_integer
        possible += [np.dtype(type.dtype).type] * (type.origin is Origin.EITHER)
        if any(issubclass(other, classes) != answer for other in possible):
            raise UserCodeError("the type of this number depends on the path that led here.")
    return answer


@intrinsic(slice)
def make_slice(flow: Flow, first: Any, /, *others: Any) -> slice:
    if len(others) > 2:
        raise UserCodeError("`slice` takes at most three arguments.")
    return slice(first, *others)
