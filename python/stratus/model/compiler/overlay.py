"""Compiles `stratus.model.overlay`."""

from typing import Any

from stratus.model import overlay
from stratus.model.compiler import objects
from stratus.model.compiler.errors import UserCodeError
from stratus.model.compiler.model_flow import ModelFlow
from stratus.model.compiler.objects import View
from stratus.model.compiler.registry import intrinsic
from stratus.model.compiler.values import Instance


@intrinsic(overlay.refuse, fold=False)
def _refuse(flow: ModelFlow, reason: str) -> None:
    raise UserCodeError(reason)


class Overlay(View):
    """`changes` holds only views and constants, so it is the same throughout a function."""

    python_type = overlay.Overlay

    def __init__(self, inner: View, changes: Instance) -> None:
        self.label, self._inner, self.changes = inner.label, inner, changes
        self._own = overlay.names_of(changes.cls)

    def names(self) -> list[str]:
        kept = (name for name in self._inner.names() if not name.startswith("_"))
        return list(dict.fromkeys([*kept, *self._own]))

    def get(self, flow: ModelFlow, name: str) -> Any:
        if name in self._own:
            return objects.attribute(flow, self.changes, name)
        return self._inner.get(flow, name)

    def set(self, flow: ModelFlow, name: str, value: Any) -> None:
        if name in (*self._own, *getattr(self.changes.cls, "_FIXED", ())):
            raise UserCodeError(f"`{name}` is the mesh's, and can only be read.")
        self._inner.set(flow, name, value)

    def item(self, flow: ModelFlow, index: Any) -> Any:
        if method := objects.method(self.changes, "__getitem__"):
            return flow.invoke(method, index)
        return self._inner.item(flow, index)

    def call(self, flow: ModelFlow, /, *index: Any, **given: Any) -> Any:
        if method := objects.method(self.changes, "_arguments"):
            index = (flow.invoke(method, index),)
        return self._inner.call(flow, *index, **given)

    call.takes_choices = True  # type: ignore[attr-defined]


@intrinsic(overlay.overlay, fold=False)
def _overlay(flow: ModelFlow, inner: View, changes: Instance) -> Overlay:
    return Overlay(inner, changes)
