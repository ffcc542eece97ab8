"""Copies a model with all that its functions take from outside, as it is when it is compiled.

The check may come much later, and a sweep over a global has changed it by then. A copy may miss
something, so the caller confirms that it still compiles to the same code.
"""

import contextlib
import copy
import functools
import sys
from collections.abc import Iterator
from types import CellType, CodeType, FunctionType, MethodType, ModuleType, SimpleNamespace
from typing import Any

import numpy as np

from stratus.crosscheck.deadline import LIBRARIES
from stratus.model import Model
from stratus.model.compiler.abi import MAX_MODULE_BYTES
from stratus.model.compiler.registry import has_own_code, replacement_for

#: After this many objects, the others are shared with the original.
MAX_OBJECTS = 100_000
#: Likewise after this many bytes. A model's settings may also hold all of a script's data.
MAX_BYTES = 4 * MAX_MODULE_BYTES


def snapshot(model: Model) -> Model:
    """A copy of the model that later changes to globals, tables and parameters do not reach."""
    made, copier = copy.copy(model), _Copier()
    # A user's object may refuse to be copied in any way.
    with contextlib.suppress(Exception):
        names = "trigger_function", "aggregate_function", "stages", "parameters"
        vars(made).update({name: copier.copy(getattr(model, name)) for name in names})
    return made


def _names(code: CodeType) -> Iterator[str]:
    yield from code.co_names
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from _names(constant)


def _is_users(module: Any) -> bool:
    file = getattr(module, "__file__", None)
    is_main = getattr(module, "__name__", "") == "__main__"
    return is_main or (isinstance(file, str) and not file.startswith(LIBRARIES))


def _is_users_class(cls: type) -> bool:
    return cls.__module__ not in sys.modules or _is_users(sys.modules[cls.__module__])


class _Copier:
    def __init__(self) -> None:
        #: By `id`: the original, which keeps the id in use, and its copy.
        self._copies: dict[int, tuple[Any, Any]] = {}
        self._bytes = 0
        #: The names that the functions use. Only these are copied from a module.
        self._names: set[str] = set()
        self._modules: list[tuple[dict[str, Any], dict[str, Any], set[str]]] = []

    def copy(self, value: Any) -> Any:
        if id(value) in self._copies:
            return self._copies[id(value)][1]
        if isinstance(value, int | float | str) or len(self._copies) > MAX_OBJECTS:
            return value
        return self._keep(value, self._make(value))

    def _keep(self, value: Any, made: Any) -> Any:
        """Records a copy before its parts are copied, since they may refer back to it."""
        self._copies[id(value)] = value, made
        return made

    def _takes(self, size: int) -> bool:
        """Whether there is room for a copy of this many bytes, which are then counted."""
        fits = size <= MAX_MODULE_BYTES and self._bytes + size <= MAX_BYTES
        self._bytes += size * fits
        return fits

    def _make(self, value: Any) -> Any:
        if isinstance(value, np.ndarray):
            return value.copy(order="K") if self._takes(value.nbytes) else value
        if isinstance(value, FunctionType):
            is_copied = has_own_code(value) and not replacement_for(value)
            return self._function(value) if is_copied else value
        if isinstance(value, ModuleType):
            return self._module(value) if _is_users(value) else value
        if isinstance(value, type):
            return self._class(value)
        if isinstance(value, tuple | list | set | dict) and not self._takes(8 * len(value)):
            return value
        if isinstance(value, tuple):
            return tuple.__new__(type(value), map(self.copy, value))
        if type(value) in (list, set, dict):
            made = self._keep(value, copy.copy(value))
            for key in (
                range(len(made)) if type(made) is list else made if type(made) is dict else ()
            ):
                made[key] = self.copy(made[key])
            return made
        return self._wrapper_or_object(value)

    def _wrapper_or_object(self, value: Any) -> Any:
        if isinstance(value, MethodType):
            return MethodType(self.copy(value.__func__), self.copy(value.__self__))
        if isinstance(value, functools.partial):
            return functools.partial(
                self.copy(value.func), *self.copy(value.args), **self.copy(value.keywords)
            )
        if isinstance(value, staticmethod | classmethod):
            return type(value)(self.copy(value.__func__))
        if type(value) is property:
            return property(self.copy(value.fget), value.fset)
        cls = type(value)
        if not (cls is SimpleNamespace or (_is_users_class(cls) and type(cls) is type)):
            return value
        if not hasattr(value, "__dict__") or hasattr(cls, "__slots__") or hasattr(cls, "__del__"):
            return value
        made = self._keep(value, SimpleNamespace() if cls is SimpleNamespace else None)
        if made is None:
            made = self._keep(value, object.__new__(self.copy(cls)))
        vars(made).update({name: self.copy(it) for name, it in vars(value).items()})
        return made

    def _function(self, function: FunctionType) -> FunctionType:
        own = function.__globals__
        if id(own) not in self._copies:
            self._modules.append((own, self._keep(own, dict(own)), set()))
        cells, fresh = function.__closure__ or (), []
        for cell in cells:
            if id(cell) not in self._copies:
                fresh.append((cell, self._keep(cell, CellType())))
        closure = tuple(map(self.copy, cells))
        made = FunctionType(function.__code__, self.copy(own), function.__name__, None, closure)
        self._keep(function, made).__dict__.update(vars(function))
        made.__defaults__ = self.copy(function.__defaults__)
        made.__kwdefaults__ = self.copy(function.__kwdefaults__)
        for cell, new in fresh:
            with contextlib.suppress(ValueError):
                new.cell_contents = self.copy(cell.cell_contents)
        self._names.update(_names(function.__code__))
        self._copy_names()
        return made

    def _module(self, module: ModuleType) -> ModuleType:
        made = self._keep(module, ModuleType(module.__name__))
        vars(made).update(vars(module))
        self._modules.append((vars(module), vars(made), set()))
        self._copy_names()
        return made

    def _copy_names(self) -> None:
        for original, made, done in list(self._modules):
            for name in (self._names & original.keys()) - done:
                done.add(name)
                made[name] = self.copy(original[name])

    def _class(self, cls: type) -> type:
        """Only a simple class is made again, since making any other may have effects."""
        is_simple = type(cls) is type and cls.__bases__ == (object,) and not cls.__subclasses__()
        if not (is_simple and _is_users_class(cls)) or hasattr(cls, "__slots__"):
            return cls
        made = self._keep(cls, type(cls.__name__, (), {}))
        for name, member in vars(cls).items():
            if name not in ("__dict__", "__weakref__"):
                setattr(made, name, self.copy(member))
        return made
