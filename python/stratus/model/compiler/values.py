"""What a variable of the user's code can hold while the code is being compiled.

- A constant is the Python object itself: a number, a function, a module, a table and so on.
- A Python `bool`, `int` or `float` that is known only at run time is an `ir.Value`.
- A tuple is a real tuple, whose items are any of these.
- Everything else is an instance of a class in this file, or a view from `views`.
"""

import enum
import types
from dataclasses import dataclass, field
from typing import Any, ClassVar

import numpy as np

from stratus.model.compiler.ir import BOOL, F64, I64, POINTER, Value

#: The content of a variable that has not been assigned.
UNBOUND: Any = type("Unbound", (), {})()


class Symbolic:
    """A value that stands for an object which exists only at run time."""

    #: What `type` would give in Python.
    python_type: Any = object


class Origin(enum.Enum):
    """Python's numbers and NumPy's differ, for example when they are divided by zero."""

    PYTHON = enum.auto()
    NUMPY = enum.auto()
    #: It depends on the path taken. An operation for which the origin matters is refused.
    EITHER = enum.auto()


@dataclass(frozen=True)
class NumberType:
    """Every integer is held in 64 bits and every float in a float64, whatever its `dtype`."""

    #: As NumPy spells it, such as "b1", "i8" or "f4"; or "p" for a pointer.
    dtype: str
    origin: Origin = Origin.PYTHON
    #: This float is an integer on some paths in Python, as `max(x, 0)` is.
    may_be_integer: bool = False
    #: So it may be -0.0 where Python has 0, as `-max(x, 0)` may.
    doubtful_zero: bool = False
    #: This integer may be an `enum.IntFlag`, for which `~` means something else.
    may_be_flag: bool = False
    #: This number is a boolean on some paths, as `n and x > 0` is. NumPy has other rules for those.
    may_be_boolean: bool = False
    #: This float may be the sum of no values, which is an integer. Only `isinstance` can tell.
    may_be_empty: bool = False

    @property
    def ir_type(self) -> str:
        return {"b": BOOL, "f": F64, "p": POINTER}.get(self.dtype[0], I64)

    @property
    def is_narrow(self) -> bool:
        return self.dtype not in ("b1", "i8", "f8")


PYTHON_TYPES = {
    BOOL: NumberType("b1"),
    I64: NumberType("i8"),
    F64: NumberType("f8"),
    POINTER: NumberType("p"),
}
NUMPY_DTYPES = ("b1", "i1", "i2", "i4", "i8", "u1", "u2", "u4", "u8", "f4", "f8")


@dataclass(eq=False)
class Scalar(Symbolic):
    """A number whose type says more than its `ir.Value` does."""

    value: Value
    type: NumberType


def number_type(value: Any) -> NumberType | None:
    """The type of a real number, whether constant or not. Anything else has none."""
    if isinstance(value, Value):
        return PYTHON_TYPES[value.type]
    if isinstance(value, Scalar):
        return value.type
    if isinstance(value, np.generic):
        dtype = value.dtype.str[1:]
        return NumberType(dtype, Origin.NUMPY) if dtype in NUMPY_DTYPES else None
    if isinstance(value, enum.IntFlag):
        return NumberType("i8", may_be_flag=True)
    if isinstance(value, int):
        return PYTHON_TYPES[BOOL if type(value) is bool else I64]
    return PYTHON_TYPES[F64] if isinstance(value, float) else None


def typed(value: Value, type: NumberType) -> Any:
    """A number of some type."""
    return value if type == PYTHON_TYPES[value.type] else Scalar(value, type)


@dataclass(eq=False)
class Variable:
    """A local variable, a closure's cell, or the contents of a virtual list.

    `key` is the same each time that the code is interpreted, so hints can refer to the variable.
    """

    key: Any


class Compound(Symbolic):
    """An immutable value with parts. Two can be merged if their first `FIXED` fields are equal."""

    FIXED: ClassVar[int]


class Mark(enum.Flag):
    """How an array in NumPy differs from a plain array of its `dtype`, or may differ."""

    NONE = 0
    #: It is a masked array in which nothing is masked.
    MASKED = enum.auto()
    #: A function made it from a masked array, so it may be one too.
    MAY_BE_MASKED = enum.auto()
    #: It holds booleans on some paths.
    MAY_BE_BOOLEAN = enum.auto()
    #: It was made from a list, so it holds floats if it is empty.
    FLOAT_IF_EMPTY = enum.auto()
    #: It is a read-only view of an array that can change.
    MAY_CHANGE = enum.auto()


class MaskedTable(np.ndarray):
    """The data of a masked array in which nothing is masked, such as netCDF4 gives."""


@dataclass(eq=False)
class Array(Compound):
    """A NumPy array. Each length and stride is an integer or an `ir.Value`."""

    FIXED = 5
    python_type = np.ndarray
    dtype: np.dtype
    ndim: int
    writable: bool
    #: NumPy may hold it in another order than C's, since it is or comes from a transpose.
    permuted: bool
    marks: Mark
    pointer: Value
    shape: tuple[Any, ...]
    #: In bytes.
    strides: tuple[Any, ...]


@dataclass(eq=False)
class Record(Compound):
    """One item of an array that has fields."""

    FIXED = 1
    python_type = np.record
    dtype: np.dtype
    pointer: Value


@dataclass(eq=False)
class Instance(Compound):
    """A dataclass that was made at run time. Its fields can only be read."""

    FIXED = 2
    cls: type
    names: tuple[str, ...]
    values: tuple[Any, ...]


@dataclass(eq=False)
class Method(Compound):
    """A function, and the object that is its first argument."""

    FIXED = 0
    python_type = types.MethodType
    function: Any
    subject: Any


@dataclass(eq=False)
class ItemType:
    """The type of the items of the heap lists that are made at one place in the code.

    Lists that one variable can hold must agree, so these form a union-find structure.
    """

    #: The clock when it was first used.
    since: int
    type: Any = None
    #: Whether code relies on `type`.
    is_used: bool = False
    merged_into: "ItemType | None" = None

    def root(self) -> "ItemType":
        return self if self.merged_into is None else self.merged_into.root()


@dataclass(eq=False)
class HeapList(Compound):
    """A list in the arena, or a tuple whose length is known only at run time."""

    FIXED = 1
    python_type: type = field()
    items: ItemType
    pointer: Value


class ReadOnlyList(list):
    """The `python_type` of a heap list that must not be changed."""


class ConstantList(tuple):
    """A list from outside the model, which can only be read."""


@dataclass(eq=False)
class Stateful(Symbolic):
    """An object whose state is in the compiler's variables, and which takes no memory.

    It stands for one execution of the code that made it, so it cannot be stored in memory, nor be
    kept from one iteration of a loop to the next.
    """

    #: The clock when it was made.
    since: int
    state: Variable


@dataclass(eq=False)
class VirtualList(Stateful):
    """A list whose length is known. `state` holds a tuple of its items."""

    python_type = list
    place: int


@dataclass(eq=False)
class Closure(Stateful):
    """A function that the model defines. `state` holds its positional and keyword defaults."""

    python_type = types.FunctionType
    code: types.CodeType
    globals: dict[str, Any]
    cells: tuple[Any, ...] = ()


@dataclass(eq=False)
class Generator(Stateful):
    """`state` holds its function's arguments until a loop uses it, and `None` after that."""

    python_type = types.GeneratorType
    function: Any
    #: Where it was made, if its items could all be computed there instead.
    place_if_pure: int | None = None


@dataclass(eq=False)
class Choice(Symbolic):
    """One of several values that have no common type, such as a number and `None`."""

    tag: Value
    options: tuple[Any, ...]


@dataclass(eq=False)
class Message(Symbolic):
    """A string that has run-time parts, or an exception. It is of use only to `raise`."""

    text: str
    python_type: type = field(default=str)


def python_type(value: Any) -> Any:
    """What `type(value)` would be in Python."""
    if isinstance(value, Value | Scalar):
        type_: Any = number_type(value)
        if type_.origin is Origin.NUMPY:
            return np.dtype(type_.dtype).type
        return {"b": bool, "f": float}.get(type_.dtype[0], int)
    if isinstance(value, Instance):
        return getattr(value.cls, "stands_for", value.cls)
    if isinstance(value, Symbolic):
        return value.python_type
    if isinstance(value, MaskedTable):
        return np.ndarray
    return list if isinstance(value, ConstantList) else type(value)


def describe(value: Any) -> str:
    """What a value is, for an error message."""
    if value is None:
        return "None"
    if isinstance(value, Choice):
        return " or ".join(map(describe, value.options))
    if isinstance(value, Symbolic) and hasattr(value, "label"):
        return f"`{value.label}`"
    if isinstance(value, Scalar) and value.type.may_be_integer:
        return "a float on some paths"
    name = "array" if isinstance(value, Array | np.ndarray) else python_type(value).__name__
    return f"{'an' if name[0] in 'aeioAEIO' else 'a'} {name}"


def is_constant(value: Any) -> bool:
    if isinstance(value, tuple):
        return not isinstance(value, ConstantList) and all(map(is_constant, value))
    if isinstance(value, slice):
        return is_constant((value.start, value.stop, value.step))
    return not isinstance(value, Value | Symbolic)


def field_names(cls: Any) -> tuple[str, ...]:
    return tuple(name for name in cls.__dataclass_fields__ if name != "FIXED")
