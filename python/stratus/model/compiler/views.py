"""The objects that a model's functions are given: `obs`, `state`, `emit`, `cell` and `total`."""

from collections.abc import Iterable
from typing import TYPE_CHECKING, Any

from stratus.grid import AXES
from stratus.model.compiler import advice, lists
from stratus.model.compiler.abi import Slot
from stratus.model.compiler.arithmetic import as_float, as_index, as_integer
from stratus.model.compiler.errors import UserCodeError
from stratus.model.compiler.ir import F64, I64, Value
from stratus.model.compiler.loop_analysis import LoopAnalysis
from stratus.model.compiler.nearby_loops import Nearby
from stratus.model.compiler.objects import StateCell, View
from stratus.model.compiler.registry import Intrinsic, intrinsic
from stratus.model.compiler.spreads import MAX_UNROLLED_WEIGHTS, count_weights
from stratus.model.compiler.values import (
    Array,
    Choice,
    Instance,
    describe,
    number_type,
    python_type,
)
from stratus.model.nearby import nearby
from stratus.model.resolved import Margin, ResolvedModel

if TYPE_CHECKING:
    from stratus.model.compiler.translate import ModelFlow

KEYWORDS = "write each value as a keyword, as in `emit(k, j, i, t=1)`, and not in a dict."


class Fields(View):
    """`obs` or `total`, whose attributes are variables of the scope."""

    def __init__(self, label: str, names: Any) -> None:
        self.label, self._names = label, list(names)

    def names(self) -> list[str]:
        return self._names

    def get(self, flow: "ModelFlow", name: str) -> Any:
        return flow.scope[f"{self.label}.{name}"]


def _is_observation(value: Any) -> bool:
    return isinstance(value, Fields) and value.label == "obs"


class Cell(Fields):
    def __init__(self, model: ResolvedModel) -> None:
        super().__init__("cell", [*model.state, *AXES, "iteration"])

    def get(self, flow: "ModelFlow", name: str) -> Any:
        if name == "iteration":
            return flow.scope.frame(Slot.ITERATION)
        if name in AXES:
            flow.note_obstacle(advice.NO_INDICES)
        return flow.scope[f"centre.{AXES.index(name)}" if name in AXES else f"cell.{name}"]

    def set(self, flow: "ModelFlow", name: str, value: Any) -> None:
        if name not in flow.model.state:
            if name not in self.names():
                raise UserCodeError(f"`cell` has no `{name}`. It has: {', '.join(self.names())}.")
            super().set(flow, name, value)
        is_float = flow.model.state[name].startswith("f")
        stored = as_float(flow, value) if is_float else flow.value(as_integer(flow, value), I64)
        flow.scope[f"cell.{name}"] = stored
        flow.assigned_at.setdefault(name, {})[flow.site().detail] = None


def _place(flow: "ModelFlow", what: str, given: Any, whole: bool) -> list[Value]:
    """One number for each axis, from separate arguments or from one sequence."""
    ndim = flow.model.ndim
    if len(given) == 1 and isinstance(given[0], Choice):
        return list(flow.cases(given[0], lambda it: tuple(_place(flow, what, [it], whole))))
    if len(given) == 1 and (lists.is_sequence(given[0]) or isinstance(given[0], Array)):
        given = lists.known_items(flow, flow.invoke(tuple, given[0])) or given
    if any(python_type(it) is dict for it in given):
        raise UserCodeError(KEYWORDS)
    types = [number_type(it) for it in given if not isinstance(it, Choice)]
    if len(given) != ndim or any(it is None or (whole and it.dtype[0] == "f") for it in types):
        wanted = f"{ndim} {'integer' if whole else 'number'}{'s' * (ndim > 1)}"
        got = ", ".join(map(describe, given))
        flow.refuse(f"{what} takes {wanted} on a grid of {ndim} dimensions, not ({got}).", *given)
    return [flow.value(as_index(flow, it), I64) if whole else as_float(flow, it) for it in given]


class State(View):
    """`reach` is how far this function may read."""

    label = "state"

    def __init__(self, reach: Margin) -> None:
        self.reach = reach
        #: How far the code does read, which decides the width of a halo.
        self.read: Margin = (0, 0, 0)

    def names(self) -> list[str]:
        return ["interpolate", "iteration", "shape", "parameters"]

    def get(self, flow: "ModelFlow", name: str) -> Any:
        if name == "shape":
            return tuple(flow.scope.frame(Slot.SHAPE + axis) for axis in flow.model.axes)
        if name == "iteration":
            flow.sources.iteration.add(iteration := flow.scope.frame(Slot.ITERATION))
            return iteration
        return flow.parameters if name == "parameters" else Intrinsic(self.interpolate)

    def _note_read(self, reach: Any) -> None:
        self.read = tuple(map(max, self.read, reach))

    def item(self, flow: "ModelFlow", index: Any) -> Any:
        if isinstance(index, str):
            raise UserCodeError("a field is an attribute of a cell, as in `state[k, j, i].t`.")
        self._note_read(self.reach)
        flow.note_obstacle(advice.ONLY_INTERPOLATE)
        place = _place(flow, "state[...]", [index], whole=True)
        return _state_cell(flow, flow.scope.read(place, self.reach, flow.site()))

    def interpolate(self, flow: "ModelFlow", *given: Any) -> Any:
        if len(given) == 1 and _is_observation(given[0]):
            self._note_read([int(axis in flow.model.axes) for axis in range(3)])
            return _state_cell(flow, flow.scope.interpolate_at_observation())
        self._note_read(self.reach)
        flow.note_obstacle(advice.ONLY_INTERPOLATE)
        place = _place(flow, "state.interpolate", given, whole=False)
        return _state_cell(flow, flow.scope.interpolate_at(place, self.reach, flow.site()))


def _state_cell(flow: "ModelFlow", values: list[Value]) -> Instance:
    flow.sources.state.update(values)
    return Instance(StateCell, tuple(flow.model.state), tuple(values))


def _values(flow: "ModelFlow", what: str, given: dict[str, Any], declared: Any) -> dict[str, Value]:
    for name, value in given.items():
        if name not in declared:
            known = ", ".join(declared) or "nothing"
            raise UserCodeError(
                f"`{name}` is not a field of the model's {what}, which has: {known}."
            )
        if not isinstance(value, Choice) and not number_type(value):
            flow.refuse(f"`{name}` must be a number, not {describe(value)}.", value)
    return {name: as_float(flow, value) for name, value in given.items()}


class Emitter(View):
    label = "emit"

    def names(self) -> list[str]:
        return ["spread", "statistics"]

    def get(self, flow: "ModelFlow", name: str) -> Any:
        return Intrinsic(getattr(self, name))

    def call(self, flow: "ModelFlow", /, *index: Any, **given: Any) -> None:
        place = _place(flow, "emit", index, whole=True)
        flow.emit(place, _values(flow, "transition", given, flow.model.transition))

    def statistics(self, flow: "ModelFlow", /, **given: Any) -> None:
        flow.scope.count(_values(flow, "statistics", given, flow.model.statistics), flow.site())

    def spread(self, flow: "ModelFlow", obs: Any, /, *windows: Any, **given: Any) -> None:
        model, scope = flow.model, flow.scope
        if not _is_observation(obs) or len(windows) not in (1, model.ndim):
            raise UserCodeError("emit.spread takes `obs`, then one function or one for each axis.")
        scope.write_values(values := _values(flow, "transition", given, model.transition))
        flow.sources.note(values)
        for axis, window in zip(model.axes, windows * model.ndim, strict=False):
            if count_weights(flow) > MAX_UNROLLED_WEIGHTS:
                _weigh_in_a_loop(flow, axis, window, values)
                continue
            for offset, distance in enumerate(scope.distances(axis), -model.emit[axis]):
                weight = _weigh(flow, window, distance, values)
                scope.weight_address(axis, offset).store(weight)
        scope.finish_spread(flow.site())

    call.takes_choices = statistics.takes_choices = True  # type: ignore[attr-defined]


def _weigh_in_a_loop(flow: "ModelFlow", axis: int, window: Any, fields: Iterable[str]) -> None:
    scope, reach = flow.scope, flow.model.emit[axis]

    def visit(loop: Any) -> None:
        offset = loop.counter - reach
        distance = ((scope[f"centre.{axis}"] + offset).to(F64) - scope.position(axis)).abs()
        weight = _weigh(flow, window, distance, fields)
        scope.weight_address(axis, offset).store(weight)

    flow.repeat(flow.place("window", axis), lambda loop: loop.counter <= 2 * reach, visit)


def _weigh(flow: "ModelFlow", window: Any, distance: Value, fields: Iterable[str]) -> Value:
    """Python calls a window once for each cell, so a window must have no effects."""
    older, assigned = set(flow.variables), len(flow.assignments)
    flow.start_block(flow.block)
    start = len(flow.function.blocks) - 1
    weight = as_float(flow, flow.invoke(window, distance))
    blocks = flow.function.blocks[start:]
    if older & set(flow.assignments[assigned:]) or LoopAnalysis(blocks, {}).changes_older_memory():
        raise UserCodeError(
            "a window must only compute a number. It cannot emit or change anything."
        )
    flow.sources.note(dict.fromkeys(fields, weight))
    return weight


@intrinsic(nearby, fold=False)
def cells_near(flow: "ModelFlow", obs: Any) -> Nearby:
    if not _is_observation(obs):
        raise UserCodeError("nearby takes the observation, as in `nearby(obs)`.")
    return NEARBY


NEARBY = Nearby()
