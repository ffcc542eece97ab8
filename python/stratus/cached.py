"""A cached property that a forked process can always use."""

import functools
from typing import Any, TypeVar, cast

T = TypeVar("T")


class cached_property(functools.cached_property[T]):
    """Takes no lock, so several threads may compute the value. All of them get the first result.

    On Python 3.11 its base class has one lock for all instances, which a child may inherit locked.
    """

    def __get__(self, instance: object, owner: type[Any] | None = None) -> T:  # type: ignore[override]
        if instance is None:
            return cast(T, self)
        return vars(instance).setdefault(self.func.__name__, self.func(instance))
