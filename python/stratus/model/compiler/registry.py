"""Says how each function of Python, `math` and NumPy is compiled.

A function is either replaced by one in `library`, which is plain Python and is compiled as the
user's code is, or by an *intrinsic*, which runs in the compiler and adds instructions itself.
"""

import os
import sys
import sysconfig
from collections.abc import Callable
from dataclasses import dataclass
from types import CodeType, FunctionType
from typing import Any, TypeVar

Function = TypeVar("Function", bound=Callable[..., Any])

#: These packages' functions cannot be compiled from their own code.
FOREIGN_PACKAGES = ("numba", "numpy", "pandas", "scipy", "xarray")
_STANDARD_LIBRARY = ("<frozen", sysconfig.get_path("stdlib") + os.sep)


@dataclass(frozen=True)
class Intrinsic:
    """`function` takes the `Flow`, and then the arguments of the call."""

    function: Callable[..., Any]


#: By the `id` of the function that is replaced. The entry keeps that function alive.
_REPLACEMENTS: dict[int, tuple[Any, Any]] = {}
#: For packages that may not be installed: by module and name.
OPTIONAL: dict[tuple[str, str], Any] = {}
#: For each built-in type, a class that has replacements for its methods.
METHODS: dict[type, Any] = {}
#: These may be called while compiling, if their arguments are constants.
_FOLDABLE: set[int] = set()


def implements(*originals: Any, fold: bool = True) -> Callable[[Function], Function]:
    """Registers a replacement. `fold=False` suits a function that makes a list or an array."""

    def register(replacement: Function) -> Function:
        for original in originals:
            _REPLACEMENTS[id(original)] = original, replacement
            if fold:
                _FOLDABLE.add(id(original))
        return replacement

    return register


def intrinsic(*originals: Any, fold: bool = True) -> Callable[[Function], Function]:
    """Registers a function of the compiler as the replacement for `originals`."""

    def register(function: Function) -> Function:
        implements(*originals, fold=fold)(Intrinsic(function))  # type: ignore[type-var]
        return function

    return register


def primitive(function: Callable[..., Any]) -> Any:
    """A function of the compiler, in the form in which `library` can call it."""
    return Intrinsic(function)


def methods_of(*types: type) -> Callable[[type], type]:
    def register(cls: type) -> type:
        METHODS.update(dict.fromkeys(types, cls))
        return cls

    return register


def replacement_for(function: Any) -> Any:
    """Returns `None` if there is none."""
    if found := _REPLACEMENTS.get(id(function)):
        return found[1]
    for (module, name), replacement in OPTIONAL.items():
        # Another thread may still be importing the module.
        if module in sys.modules and getattr(sys.modules[module], name, replacement) is function:
            return replacement
    return None


def is_foldable(function: Any) -> bool:
    return id(function) in _FOLDABLE


def has_own_code(function: Any) -> bool:
    """Whether a function is compiled from its bytecode.

    The standard library is recognised by its folder, since a user's module may be called `wave`.
    """
    if not isinstance(function, FunctionType):
        return False
    file, package = function.__code__.co_filename, function.__globals__.get("__name__") or ""
    is_standard = file.startswith(_STANDARD_LIBRARY) and "-packages" not in file
    return not is_standard and package.partition(".")[0] not in FOREIGN_PACKAGES


def is_library(code: CodeType, globals: dict[str, Any]) -> bool:
    """Whether code belongs to `library`, or was generated for a namedtuple or a dataclass."""
    is_generated = code.co_qualname.startswith("__create_fn__")
    home = globals.get("__name__") or ""
    own = "stratus.model.compiler.", "stratus.model.mesh_interface", "namedtuple_"
    return is_generated or home.startswith(own)
