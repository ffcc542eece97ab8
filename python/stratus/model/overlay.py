"""Gives `obs`, `state`, `emit` or `cell` other attributes, as plain Python runs it.

The compiler replaces both functions; see `compiler.overlay`.
"""

from typing import Any, NoReturn

from stratus.errors import ModelError


def refuse(reason: str) -> NoReturn:
    """Stops a model that gets here. The compiler refuses it, and cites the user's line."""
    raise ModelError(reason)


def overlay(inner: Any, changes: Any) -> Any:
    """`inner`, with the public attributes of the dataclass `changes` in place of its own.

    If `changes` has `__getitem__`, that replaces indexing. If it has `_arguments`, that turns the
    positional arguments of a call into one. Its `_FIXED` names attributes that cannot be set.
    """
    return Overlay(inner, changes)


def names_of(changes: type) -> list[str]:
    """The attributes that a class of changes adds or replaces."""
    return [name for name in dir(changes) if not name.startswith("_")]


class Overlay:
    """What `overlay` gives."""

    def __init__(self, inner: Any, changes: Any) -> None:
        vars(self).update(_inner=inner, _changes=changes)

    def __getattr__(self, name: str) -> Any:
        is_own = not name.startswith("_") and hasattr(type(self._changes), name)
        return getattr(self._changes if is_own else self._inner, name)

    def __setattr__(self, name: str, value: Any) -> None:
        if hasattr(type(self._changes), name) or name in getattr(self._changes, "_FIXED", ()):
            refuse(f"`{name}` is the mesh's, and can only be read.")
        setattr(self._inner, name, value)

    def __getitem__(self, index: Any) -> Any:
        return self._changes[index]

    def __call__(self, /, *index: Any, **values: Any) -> Any:
        return self._inner(self._changes._arguments(index), **values)
