"""The state of one compilation, which every part of the front end is given.

It imports none of those parts. Where it needs one, to compile a call, `translate` supplies it.
"""

import contextlib
import dataclasses
from collections.abc import Callable, Iterable, Iterator
from types import CodeType
from typing import Any

from stratus.model.compiler import advice, registry
from stratus.model.compiler.abi import ABSOLUTE_VERSION, VERSION
from stratus.model.compiler.flow import Flow, Loop
from stratus.model.compiler.frames import Frame
from stratus.model.compiler.ir import Value
from stratus.model.compiler.loop_analysis import Emit
from stratus.model.compiler.merging import Type
from stratus.model.compiler.outside import OutsideReads
from stratus.model.compiler.scope import Scope
from stratus.model.compiler.values import Variable
from stratus.model.resolved import ResolvedModel
from stratus.model.site import Site

EmitHandler = Callable[[list[Value], dict[str, Value]], None]


@dataclasses.dataclass
class Recursion:
    """A recursive function whose code is being generated."""

    function: Any
    name: str
    #: The variables that its closures can read, in the order in which they are passed.
    variables: list[Variable]
    inputs: Type
    #: The type that it is assumed to return. Without one, it is assumed never to return.
    result: Type | None = None


class ModelFlow(Flow):
    """Everything that is known while one model is being compiled."""

    scope: Scope

    def __init__(
        self,
        model: ResolvedModel,
        parameters: Any,
        variable: dict[str, float],
        outside: OutsideReads,
        interface: int = VERSION,
    ) -> None:
        super().__init__()
        self.outside = outside
        self.model, self.parameters, self.interface = model, parameters, interface
        #: Whether it is compiled for `ABSOLUTE_VERSION`.
        self.is_absolute = interface == ABSOLUTE_VERSION
        #: The parameters that the code reads at run time. The others are constants.
        self.variable_parameters = variable
        self.frame = Frame(_outermost.__code__, globals())
        self.recursions: tuple[Recursion, ...] = ()
        self.range_spread: Any = None
        self.reads_statistics = False
        #: Set within the copy of the trigger that emits nothing.
        self.only_diagnoses = False
        self.uses_eigh = False
        #: The lines that assign each field, and the emits whose products could be regrouped.
        self.assigned_at: dict[str, dict[Site, None]] = {}
        self.regroupable: list[Site] = []
        #: The lines of the current function that have no formula, and those that may have none.
        self._obstacles: dict[bool, dict[Site, str]] = {True: {}, False: {}}
        #: The user's code, by `id`. Places refer to it by `id` too, so it must stay alive.
        self.codes: dict[int, CodeType] = {}
        self._stand_ins: dict[int, tuple[Any, Any]] = {}
        self._emit_handler: EmitHandler | None = None

    def calls_for_the_user(self) -> bool:
        """Whether the current call is the user's, or one that the library makes for the user."""
        raise NotImplementedError

    def note_code(self, code: CodeType, globals: dict[str, Any]) -> None:
        if not registry.is_library(code, globals):
            self.codes[id(code)] = code

    def note_obstacle(self, note: str, certain: bool = True) -> None:
        """Records that the user's current line keeps the model off the fast path, or may."""
        frame = self.frame.innermost_of_user()
        if frame.code is not _outermost.__code__ and not registry.is_library(
            frame.code, frame.globals
        ):
            self._obstacles[certain][frame.site()] = note

    def take_obstacles(self, others: Iterable[Site] = ()) -> list[Site]:
        """The certain obstacles of the function just compiled, or else the possible ones."""
        found, self._obstacles = self._obstacles, {True: {}, False: {}}
        certain, possible = ([at._replace(note=n) for at, n in found[c].items()] for c in found)
        return list(dict.fromkeys([*certain, *others])) or possible

    def loop(self, place: int, iteration: Callable[[Loop], None]) -> Loop:
        self.note_obstacle(advice.FIXED_LOOPS, certain=False)
        return super().loop(place, iteration)

    def allocate(self, size: Any) -> Value:
        self.note_obstacle(advice.NO_ARRAYS, certain=False)
        pointer = super().allocate(size)
        self.aliases.note_allocation(pointer)
        self.stored_vectors.note_made(pointer, self.loop_headers())
        return pointer

    def emit(self, index: list[Value], values: dict[str, Value]) -> None:
        if self._emit_handler:
            self._emit_handler(index, values)
        else:
            site = self.site()
            self.scope.emit(index, values, site).detail = Emit(
                index, values, self.block, self.loops, site
            )

    @contextlib.contextmanager
    def emitting_by(self, handler: EmitHandler | None) -> Iterator[None]:
        """Lets a loop generate the code for the emits in its body. `None` changes nothing."""
        outer, self._emit_handler = self._emit_handler, handler or self._emit_handler
        try:
            yield
        finally:
            self._emit_handler = outer


def _outermost() -> None:
    """Stands for the code that calls the user's functions."""
