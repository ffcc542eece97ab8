"""Records what a translation reads from outside, so that it can be reused while that is unchanged.

A model reaches the outside only through globals, closures, imports and the attributes of constants.
Each such read is kept with a fingerprint of its value: the identity and the contents of all that
the compiler can use without another read. A value that has none makes the record unusable.
"""

import collections
import enum
import functools
import hashlib
import types
from collections.abc import Callable, Collection, Hashable
from typing import Any

import numpy as np

from stratus.model.compiler import registry
from stratus.model.compiler.abi import MAX_MODULE_BYTES

#: A fingerprint of more objects would cost about as much as translating.
MAX_OBJECTS = 20_000

_NUMBERS = (bool, int, float, complex, str, bytes, range, type(None))
#: These cannot change, or show their contents only as attributes.
_OPAQUE = (
    *(types.ModuleType, types.CodeType, np.dtype, np.ufunc, type(np.sum), registry.Intrinsic),
    *(types.MemberDescriptorType, types.GetSetDescriptorType, types.MethodDescriptorType),
    *(types.WrapperDescriptorType, type(vars(collections.namedtuple("Pair", "a b"))["a"])),
)
#: The attributes that a call goes through.
_PARTS: dict[type, tuple[str, ...]] = {
    types.FunctionType: ("__code__", "__defaults__", "__kwdefaults__"),
    functools.partial: ("func", "args", "keywords"),
    functools._lru_cache_wrapper: ("__wrapped__",),
    property: ("fget",),
    staticmethod: ("__func__",),
    classmethod: ("__func__",),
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
        for read in self._reads.values() if self._fingerprint.is_whole else ():
            again.add_result(read)
        again.add_result(lambda: self._constants(vars(parameters)))
        return (
            self._fingerprint.is_whole and again.is_whole and again.marks == self._fingerprint.marks
        )

    def _constants(self, parameters: dict[str, Any]) -> tuple[Any, ...]:
        return tuple((k, type(v) if k in self._variable else v) for k, v in parameters.items())


class _Fingerprint:
    def __init__(self, parameters: Any) -> None:
        self.marks: list[Any] = []
        self.is_whole, self._parameters = True, parameters
        #: The objects in the fingerprint, by id. They are kept, so that their ids stay in use.
        self._seen: dict[int, Any] = {}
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
        if cls in _NUMBERS:
            # Unlike `==`, this tells 0.0 from -0.0, and takes a NaN for itself.
            self.marks.append(
                (cls, np.array(value).tobytes() if cls in (float, complex) else value)
            )
        elif isinstance(value, np.number | np.bool_):
            self.marks.append((cls, value.tobytes()))
        elif cls is tuple:
            self.add_all([tuple, *value])
        elif cls is types.MethodType:
            self.add_all([value.__func__, value.__self__])
        elif cls is types.BuiltinFunctionType:
            self.add_all([value.__qualname__, value.__self__])
        else:
            self.marks.append(id(value))
            if id(value) not in self._seen:
                self._seen[id(value)] = value
                self._add_contents(value)

    def _add_contents(self, value: Any) -> None:
        cls = type(value)
        if cls in _PARTS:
            self.add_all([getattr(value, name) for name in _PARTS[cls]])
        elif cls is np.ndarray and not value.dtype.hasobject and value.nbytes <= MAX_MODULE_BYTES:
            layout = repr(value.dtype), value.shape, value.strides, value.flags.writeable
            self.marks.append((layout, hashlib.sha256(value.tobytes()).digest()))
        elif cls in (list, set, frozenset):
            self.add_all(value)
        elif cls is dict:
            self.add_all(value.items())
        elif isinstance(value, type):
            self._add_class(value)
        elif isinstance(value, enum.Enum):
            self.add_all([cls, value.value])
        elif isinstance(value, tuple):
            self.add_all([cls, getattr(value, "__dict__", None), *tuple.__iter__(value)])
        elif cls is types.SimpleNamespace or _is_plain(cls):
            self.add_all([cls, *vars(value).items()])
        elif not isinstance(value, _OPAQUE):
            raise _NoFingerprintError

    def _add_class(self, cls: type) -> None:
        """Methods and constants are looked up in a class itself. Python's own entries are not."""
        for base in filter(_is_mutable, cls.__mro__):
            self.marks.append(id(base))
            for name, member in vars(base).items():
                is_pythons = name.startswith("_") and name.endswith("_") and not callable(member)
                if is_pythons:
                    self.marks.append((name, id(member)))
                    self._named.append(member)
                else:
                    self.add_all([name, member])


def _is_mutable(cls: type) -> bool:
    return bool(cls.__flags__ & _HEAP_TYPE) and not cls.__flags__ & _IMMUTABLE_TYPE


def _is_plain(cls: type) -> bool:
    """Whether all of an instance's contents are in its `__dict__`."""
    return cls is not object and all(
        _is_mutable(base) and "__slots__" not in vars(base) for base in cls.__mro__[:-1]
    )
