"""The chain of inlined calls that leads to the code that is being compiled."""

from collections.abc import Iterator
from types import CodeType
from typing import Any

from stratus.model.compiler.bytecode import decode
from stratus.model.compiler.registry import is_library
from stratus.model.compiler.values import Variable
from stratus.model.site import Site


class Frame:
    """One inlined call: the line that it has reached, its variables and its stack."""

    def __init__(
        self,
        code: CodeType,
        globals: dict[str, Any],
        parent: "Frame | None" = None,
        place: int = -1,
    ) -> None:
        self.code, self.globals, self.parent, self.place = code, globals, parent, place
        self.depth: int = parent.depth + 1 if parent else 0
        self.offset, self.line = 0, code.co_firstlineno
        self.stack: list[Any] = []
        self.slots: list[Variable] = []
        #: By its place on the stack, each tuple that is being looped over, without the loop's item.
        self._other_items: dict[int, tuple[Any, ...]] = {}

    def callers(self) -> Iterator["Frame"]:
        """This frame, and each that led to it."""
        frame: Frame | None = self
        while frame:
            yield frame
            frame = frame.parent

    def innermost_of_user(self) -> "Frame":
        """Code that Python generated, such as a dataclass's methods, has no lines to cite."""
        own = (it for it in self.callers() if not is_library(it.code, it.globals))
        return next(own, self)

    def dead_slots(self) -> list[Variable]:
        """The local variables whose present values are never read again."""
        program = decode(self.code)
        if (live := program.live.get(self.offset)) is None:
            return []
        slots = zip(self.slots, program.names, strict=False)
        return [slot for slot, name in slots if name not in live]

    def operands(self) -> list[Any]:
        """What may still be read from the stack."""
        return [self._other_items.get(place, it) for place, it in enumerate(self.stack)]

    def site(self, note: str = "") -> Site:
        named = next((it for it in self.callers() if it.code.co_name[0] != "<"), self)
        function = self if self.code.co_name == "<lambda>" else named
        return Site(self.code.co_filename, self.line, function.code.co_name, note)
