"""Records what a translation reads from outside, so that it can be reused while that is unchanged.

A model reaches the outside only through globals, closures, imports and the attributes of constants.
Each such read is kept with a fingerprint of its value: the identity and the contents of all that
the compiler can use without another read. A value that has none makes the record unusable.

The record keeps those values alive, so large data has none. Nor has a class with code of the
user's: Python runs that code itself when the compiler folds constants, and nothing sees its reads.
"""

import collections
import enum
import functools
import hashlib
import sys
import types
from collections.abc import Callable, Collection, Hashable
from typing import Any

import numpy as np

from stratus.model.compiler import registry

#: A fingerprint of more objects would cost about as much as translating.
MAX_OBJECTS = 20_000
#: The most data that one record keeps alive.
MAX_BYTES = 4 << 20

_NUMBERS = (bool, int, float, complex, str, bytes, type(None))
#: These cannot change, or show their contents only as attributes.
_OPAQUE = (
    *(types.ModuleType, types.CodeType, type(np.sum), registry.Intrinsic),
    *(types.MemberDescriptorType, types.GetSetDescriptorType, types.MethodDescriptorType),
    *(types.WrapperDescriptorType, type(vars(collections.namedtuple("Pair", "a b"))["a"])),
)
#: The attributes that hold all of a value's contents.
_PARTS: dict[type, tuple[str, ...]] = {
    types.FunctionType: ("__code__", "__defaults__", "__kwdefaults__"),
    functools.partial: ("func", "args", "keywords"),
    functools._lru_cache_wrapper: ("__wrapped__",),
    property: ("fget",),
    range: ("start", "stop", "step"),
    staticmethod: ("__func__",),
    classmethod: ("__func__",),
}
#: Python's own notes in a class, which are known by their identity.
_CLASS_NOTES = {
    *("__annotations__", "__dataclass_fields__", "__dataclass_params__"),
    *("__orig_bases__", "__parameters__"),
}
#: `Py_TPFLAGS_IMMUTABLETYPE` and `Py_TPFLAGS_HEAPTYPE`.
_IMMUTABLE_TYPE, _HEAP_TYPE = 1 << 8, 1 << 9


class _NoFingerprintError(Exception):
    """Nothing shows whether a value has changed."""


class OutsideReads:
    """The reads of one translation of a model with these `parameters`."""

    def __init__(self, parameters: Any) -> None:
        self._reads: dict[Hashable, Callable[[], Any]] = {}
        self._fingerprint, self._parameters = _Fingerprint(parameters), dict(vars(parameters))
        self._variable: Collection[str] = ()

    def note(self, read: Callable[..., Any], owner: Any, *names: Any) -> None:
        """Notes that the translation depends on `read(owner, *names)`."""
        if self._fingerprint.is_whole and (key := (read, id(owner), names)) not in self._reads:
            self._reads[key] = functools.partial(read, owner, *names)
            self._fingerprint.add_result(self._reads[key])

    @property
    def is_whole(self) -> bool:
        """Whether every read has a fingerprint."""
        return self._fingerprint.is_whole

    def give_up(self) -> None:
        """Notes a read that cannot be repeated."""
        self._fingerprint.is_whole = False

    def seal(self, variable: Collection[str]) -> None:
        """Ends the record. The values of the `variable` parameters are no part of the code."""
        self._variable = variable
        self._fingerprint.add_result(lambda: self._constants(self._parameters))

    def are_unchanged(self, parameters: Any) -> bool:
        """Whether a translation with these `parameters` would be the same now."""
        again = _Fingerprint(parameters)
        for read in self._reads.values():
            again.add_result(read)
        again.add_result(lambda: self._constants(vars(parameters)))
        return self.is_whole and again.is_whole and again.marks == self._fingerprint.marks

    def _constants(self, parameters: dict[str, Any]) -> tuple[Any, ...]:
        return tuple((k, type(v) if k in self._variable else v) for k, v in parameters.items())


class _Fingerprint:
    def __init__(self, parameters: Any) -> None:
        self.marks: list[Any] = []
        self.is_whole, self._parameters = True, parameters
        #: Each object and its number, by id. They are kept, so that their ids stay in use.
        self._seen: dict[int, tuple[Any, int]] = {}
        self._bytes = self._open_classes = 0
        #: Those of which it has only the id.
        self._named: list[Any] = []

    def add_result(self, read: Callable[[], Any]) -> None:
        try:
            self.add(read())
        # A read can run a property of the user's, which may raise anything.
        except Exception:
            self.is_whole = False

    def add_all(self, values: Any) -> None:
        for value in values:
            self.add(value)
        self.marks.append(None)

    def add(self, value: Any) -> None:
        cls = type(value)
        # The compiler knows the model's own parameters by their identity.
        if value is self._parameters or len(self.marks) > MAX_OBJECTS:
            raise _NoFingerprintError
        if self._open_classes and _is_users_function(value):
            raise _NoFingerprintError
        if id(value) in self._seen:
            # `is` tells one object with two names from two that are equal.
            self.marks.append(("again", self._seen[id(value)][1]))
            return
        self._seen[id(value)] = value, len(self._seen)
        if cls in _NUMBERS:
            self._keep(sys.getsizeof(value))
            # Unlike `==`, this tells 0.0 from -0.0, and takes a NaN for itself.
            self.marks.append(
                (cls, np.array(value).tobytes() if cls in (float, complex) else value)
            )
        elif isinstance(value, np.number | np.bool_) and not _is_mutable(cls):
            # The unit of a `timedelta64` is in its dtype.
            self.marks.append((cls, value.dtype.str, value.tobytes()))
        elif cls is tuple:
            self.add_all([tuple, *value])
        elif cls is types.MethodType:
            self.add_all([cls, value.__func__, value.__self__])
        elif cls is types.BuiltinFunctionType:
            self.marks.append(value.__qualname__)
            self.add(value.__self__)
        else:
            self.marks.append(id(value))
            self._add_contents(value)

    def _keep(self, size: int) -> None:
        self._bytes += size
        if self._bytes > MAX_BYTES:
            raise _NoFingerprintError

    def _add_contents(self, value: Any) -> None:
        cls = type(value)
        if cls in _PARTS:
            self.add_all([getattr(value, name) for name in _PARTS[cls]])
            if registry.has_own_code(value):
                # A function keeps these alive, even if it is never called.
                self.add_all([cell.cell_contents for cell in value.__closure__ or ()])
        elif cls is np.ndarray and not value.dtype.hasobject:
            self._keep(value.nbytes)
            layout = repr(value.dtype), value.shape, value.strides, repr(value.flags)
            self.marks.append((layout, hashlib.sha256(value.tobytes()).digest()))
            self.add(value.base)
        elif isinstance(value, np.dtype):
            # Its fields can be renamed in place.
            self.marks.append(repr(value))
        elif cls is np.ufunc:
            # `np.frompyfunc` makes one that runs the user's code, and takes nothing but objects.
            if all("O" in signature for signature in value.types):
                raise _NoFingerprintError
        elif cls in (list, set, frozenset):
            self.add_all(value)
        elif cls is dict:
            self.add_all(value.items())
        elif isinstance(value, type):
            self._add_class(value)
        elif isinstance(value, enum.Enum):
            self.add_all([cls, *vars(value).items()])
        elif isinstance(value, tuple):
            self.add_all([cls, getattr(value, "__dict__", None), *tuple.__iter__(value)])
        elif cls is types.SimpleNamespace or _is_plain(cls):
            self.add_all([cls, *vars(value).items()])
        elif cls not in _OPAQUE:
            raise _NoFingerprintError

    def _add_class(self, cls: type) -> None:
        """Methods and constants are looked up in a class itself, with no read."""
        if not _is_mutable(cls):
            return
        self._open_classes += 1
        self.marks.append(cls.__name__)
        self.add_all([type(cls), *cls.__bases__])
        for name, member in vars(cls).items():
            if name in _CLASS_NOTES:
                self.marks.append((name, id(member)))
                self._named.append(member)
            else:
                self.add_all([name, member])
        self._open_classes -= 1


def _is_users_function(value: Any) -> bool:
    """The methods of Stratus's own classes, such as the filter's levels, read no setting."""
    if not registry.has_own_code(value) or registry.is_library(value.__code__, value.__globals__):
        return False
    return not (value.__globals__.get("__name__") or "").startswith("stratus.")


def _is_mutable(cls: type) -> bool:
    return bool(cls.__flags__ & _HEAP_TYPE) and not cls.__flags__ & _IMMUTABLE_TYPE


def _is_plain(cls: type) -> bool:
    """Whether all of an instance's contents are in its `__dict__`."""
    return cls is not object and all(
        _is_mutable(base) and "__slots__" not in vars(base) for base in cls.__mro__[:-1]
    )
