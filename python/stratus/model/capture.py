"""Freezes a model's functions, and all that they refer to, into bytes.

The bytes are the compiler's whole input, so their hash names its output in the cache. They hold
bytecode, not source, so it does not matter whether a function came from a file or a notebook.
"""

import builtins
import dataclasses
import dis
import enum
import importlib
import inspect
import io
import marshal
import pickle
from collections import namedtuple
from collections.abc import Iterator
from types import CodeType, FunctionType, ModuleType, SimpleNamespace
from typing import Any, NamedTuple

import numpy as np

from stratus.errors import ModelError
from stratus.model.layout import Layout
from stratus.model.site import Site
from stratus.model.surroundings import nearby

#: Numba has its own implementations of what these hold.
LIBRARIES = {"builtins", "cmath", "math", "numba", "numpy", "operator", "_operator", "random"}

#: Later versions mark which objects are shared, so equal code can give unequal bytes.
MARSHAL_VERSION = 2


@dataclasses.dataclass(eq=False)
class Function:
    """A Python function, and the values of the names that it does not define."""

    code: bytes
    defaults: tuple[Any, ...] = ()
    globals: dict[str, Any] = dataclasses.field(default_factory=dict)
    closure: list[Any] = dataclasses.field(default_factory=list)


@dataclasses.dataclass(eq=False)
class Namespace:
    """An object of which only attributes are read, such as a module or a dataclass."""

    name: str
    attributes: dict[str, Any]


class _Pickler(pickle.Pickler):
    def reducer_override(self, value: Any) -> Any:
        if isinstance(value, ModuleType):
            return importlib.import_module, (value.__name__,)
        if isinstance(value, type) and issubclass(value, tuple) and hasattr(value, "_fields"):
            return namedtuple, (value.__name__, value._fields)
        if isinstance(value, enum.EnumType) and value is not enum.Enum:
            members: Any = value
            return enum.Enum, (value.__name__, {member.name: member.value for member in members})
        return NotImplemented


def capture(layout: Layout, **roots: Any) -> bytes:
    """A pickle of the layout and `roots`, with stand-ins for the user's own objects."""
    freezer = _Freezer()
    frozen = {name: freezer.freeze(value, name, set()) for name, value in roots.items()}
    buffer = io.BytesIO()
    _Pickler(buffer).dump((layout, frozen))
    return buffer.getvalue()


class _Unfreezable(ModelError):
    """A value that cannot be compiled in. The function that uses it adds the line."""


class _Place(NamedTuple):
    """An object, and the attributes of it that some function may read."""

    identity: int
    names: frozenset[str]


class _Freezer:
    def __init__(self) -> None:
        self.functions: dict[FunctionType, Function] = {}
        self.namespaces: dict[_Place, Namespace] = {}
        #: A property may make a new object at each use, and a dead object's `id` is reused.
        self.kept_alive: list[Any] = []

    def freeze(self, value: Any, label: str, names: set[str]) -> Any:
        """`names` are those that the function which refers to `value` mentions."""
        value = plain_function(value)
        if isinstance(value, enum.Flag):
            raise _Unfreezable(f"The model uses `{label}`, a flag. Use its `.value`.")
        if method := _own_tuple_method(value if isinstance(value, type) else type(value)):
            raise _Unfreezable(f"The model uses `{label}`, a tuple with its own `{method}`.")
        if isinstance(value, enum.Enum):
            return value.value if isinstance(value, int | float | str) else value
        if value is None or value is nearby or isinstance(value, int | float | complex | str):
            return value
        if isinstance(value, np.ndarray) and not _is_plain(value):
            raise _Unfreezable(
                f"The model uses `{label}`, a {type(value).__name__}, which compiled code would "
                "take for a plain array. Make it one, for example with `.filled(...)`."
            )
        if isinstance(value, np.ndarray | np.generic) and not value.dtype.hasobject:
            return np.array(value, order="C") if isinstance(value, np.ndarray) else value
        if isinstance(value, tuple):
            items = [self.freeze(item, label, names) for item in value]
            return getattr(value, "_make", tuple)(items)
        if isinstance(value, list | dict | set | np.ndarray):
            raise _Unfreezable(
                f"The model uses `{label}`, a {type(value).__name__}, which cannot be compiled in. "
                "Make it a tuple, a NumPy array of numbers, a namedtuple or a dataclass."
            )
        if _is_library(value) or (isinstance(value, type) and issubclass(value, tuple)):
            return value
        if isinstance(value, FunctionType):
            return self.function(value)
        if isinstance(value, type) and issubclass(value, Exception):
            return next(base for base in value.__mro__ if base.__module__ == "builtins")
        return self.namespace(value, label, names)

    def function(self, function: FunctionType) -> Function:
        if function in self.functions:
            return self.functions[function]
        code = function.__code__
        frozen = self.functions[function] = Function(marshal.dumps(code, MARSHAL_VERSION))
        steps = [step for inner in _codes(code) for step in dis.get_instructions(inner)]
        for inner in _codes(code):
            if inner is not code and inner.co_flags & inspect.CO_VARARGS:
                raise _refusal(inner, "a function inside another cannot take `*args`.")
            _check_code(inner, function.__globals__.keys() | vars(builtins).keys())
        names = {name for inner in _codes(code) for name in inner.co_names}
        used = {step.argval for step in steps if step.opname == "LOAD_GLOBAL"}

        def freeze_named(value: Any, name: str) -> Any:
            try:
                return self.freeze(value, name, names)
            except _Unfreezable as error:
                lines = (s.positions.lineno for s in steps if s.argval == name and s.positions)
                line = next(filter(None, lines), code.co_firstlineno)
                raise ModelError(f"{error}\n{Site(code.co_filename, line, code.co_name)}") from None

        for name in sorted(used & function.__globals__.keys()):
            frozen.globals[name] = freeze_named(function.__globals__[name], name)
        for name, cell in zip(code.co_freevars, function.__closure__ or (), strict=True):
            try:
                value = cell.cell_contents
            except ValueError:
                raise ModelError(f"{code.co_name} uses `{name}`, which has no value.") from None
            frozen.closure.append(freeze_named(value, name))
        frozen.defaults = self.freeze(function.__defaults__ or (), code.co_name, names)
        return frozen

    def namespace(self, value: Any, label: str, names: set[str]) -> Namespace:
        place = _Place(id(value), frozenset(names))
        if place not in self.namespaces:
            frozen = self.namespaces[place] = Namespace(label, {})
            self.kept_alive.append(value)
            for name in sorted(names.union(_fields(value))):
                # An attribute can lead to a new object without end, as `x.x.x` does in xarray.
                repeats = name in label.split(".")[1:]
                if not (name.startswith("__") or repeats) and hasattr(value, name):
                    member = getattr(value, name)
                    frozen.attributes[name] = self.freeze(member, f"{label}.{name}", names)
        return self.namespaces[place]


def plain_function(value: Any) -> Any:
    """The function inside a `numba.njit`. Any other value is returned as it is."""
    if not hasattr(value, "py_func"):
        return value
    declared = [] if value._can_compile else value.nopython_signatures
    if any(str(kind) != "float64" for it in declared for kind in (it.return_type, *it.args)):
        raise _refusal(value.py_func.__code__, "it cannot keep a Numba signature. Remove it.")
    return value.py_func


def _refusal(code: CodeType, complaint: str, line: int | None = None) -> ModelError:
    site = Site(code.co_filename, line or code.co_firstlineno, code.co_name)
    return ModelError(f"The model does not compile: {complaint}\n{site}")


def _own_tuple_method(kind: type) -> str | None:
    """A special method that a subclass of `tuple` defines, and that compiled code would ignore."""
    for base in kind.__mro__ if issubclass(kind, tuple) else ():
        for name, method in vars(base).items():
            home = getattr(getattr(method, "__func__", method), "__globals__", {}).get("__name__")
            generated = home is None or home == "collections" or home.startswith("namedtuple_")
            if name.startswith("__") and not generated and name not in ("__repr__", "__str__"):
                return name
    return None


def _fields(value: Any) -> list[str]:
    """Every field of a plain record. It can be handed to a helper, which may read any of them."""
    if dataclasses.is_dataclass(value):
        return [*getattr(value, "__dict__", ()), *(it.name for it in dataclasses.fields(value))]
    return list(vars(value)) if isinstance(value, SimpleNamespace) else []


def _check_code(code: CodeType, defined: set[str]) -> None:
    """Refuses what Numba would accept wrongly, or would refuse without saying where."""
    if code.co_kwonlyargcount:
        raise _refusal(code, "it cannot have keyword-only parameters. Remove the `*`.")
    for step in dis.get_instructions(code):
        if step.opname == "PUSH_EXC_INFO":
            complaint = "it cannot use `try` or `with`."
        elif step.opname == "YIELD_VALUE":
            complaint = "it cannot use generators. Use a loop, or a list in [brackets]."
        elif step.opname == "IMPORT_NAME":
            complaint = "it cannot import. Do that outside the function."
        elif step.opname in ("DELETE_FAST", "DELETE_DEREF"):
            complaint = "it cannot `del` a variable."
        elif step.opname == "STORE_DEREF" and step.argval in code.co_freevars:
            complaint = "it cannot change a `nonlocal` variable. Return the new value."
        elif step.opname == "LOAD_FAST_AND_CLEAR" and step.argval in code.co_cellvars:
            complaint = f"an inner function reads `{step.argval}`. Rename this comprehension's."
        elif step.opname == "STORE_GLOBAL":
            complaint = "it cannot change a global. Only the state lasts between calls."
        elif step.opname == "LOAD_GLOBAL" and step.argval not in defined:
            complaint = f"name {step.argval!r} is not defined."
        else:
            continue
        raise _refusal(code, complaint, step.positions and step.positions.lineno)


def _is_plain(array: np.ndarray) -> bool:
    """netCDF4 gives a masked array even if nothing is masked."""
    if isinstance(array, np.ma.MaskedArray):
        return not np.ma.is_masked(array)
    return type(array) in (np.ndarray, np.memmap, np.recarray)


def _is_library(value: Any) -> bool:
    if isinstance(value, np.ufunc):
        return True
    if isinstance(value, ModuleType):
        return value.__name__.partition(".")[0] in LIBRARIES
    home = getattr(value, "__module__", None) or ""
    return callable(value) and home.partition(".")[0] in LIBRARIES


def _codes(code: CodeType) -> Iterator[CodeType]:
    yield code
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from _codes(constant)
