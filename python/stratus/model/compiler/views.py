"""The objects that a model's functions are given: `obs`, `state`, `emit`, `cell` and `total`."""

import math
from typing import Any

import numpy as np

from stratus.grid import AXES
from stratus.model import statistics
from stratus.model.compiler import advice, arrays, lists, objects, random_numbers
from stratus.model.compiler.abi import Slot
from stratus.model.compiler.arithmetic import as_float, as_index, as_integer, cast
from stratus.model.compiler.errors import UserCodeError
from stratus.model.compiler.ir import F64, I64, Value
from stratus.model.compiler.model_flow import ModelFlow
from stratus.model.compiler.nearby_loops import Nearby
from stratus.model.compiler.objects import StateCell, View, widened_copy
from stratus.model.compiler.overlay import Overlay
from stratus.model.compiler.records import STORED, vector_at, widened
from stratus.model.compiler.registry import Intrinsic, intrinsic
from stratus.model.compiler.stored_vectors import Owned
from stratus.model.compiler.values import (
    Array,
    Choice,
    Instance,
    describe,
    number_type,
    python_type,
)
from stratus.model.compiler.windows import write_weights
from stratus.model.nearby import nearby
from stratus.model.resolved import Margin, ResolvedModel, record_dtype
from stratus.model.vectors import flattened, item_of, member_names, size_of

KEYWORDS = "write each value as a keyword, as in `emit(k, j, i, t=1)`, and not in a dict."
DISTRIBUTIONS: dict[str, Any] = {"random": random_numbers.uniform, "normal": random_numbers.normal}


class Fields(View):
    """`obs` or `total`, whose attributes are variables of the scope."""

    def __init__(self, label: str, types: dict[str, str]) -> None:
        self.label, self._types = label, types

    def names(self) -> list[str]:
        return list(self._types)

    def get(self, flow: ModelFlow, name: str) -> Any:
        held, dtype = flow.scope[f"{self.label}.{name}"], self._types[name]
        if not size_of(dtype):
            return held
        if _is_observation(self):
            return widened_copy(flow, vector_at(held, dtype))
        vector = vector_at(held, widened(dtype), writable=True)
        self._note_vector(flow, name, vector)
        return vector

    def _note_vector(self, flow: ModelFlow, name: str, vector: Array) -> None:
        flow.stored_vectors.note_total(name, vector, flow.moment())


class Drawer(Fields):
    """`obs` or `cell`, which can draw random numbers. A field of the same name comes first."""

    def __init__(self, label: str, types: dict[str, str], place: random_numbers.Place) -> None:
        super().__init__(label, types)
        self._place = place

    def names(self) -> list[str]:
        return list(self._types | DISTRIBUTIONS)

    def get(self, flow: ModelFlow, name: str) -> Any:
        if name in self._types:
            return super().get(flow, name)
        return Intrinsic(lambda flow: DISTRIBUTIONS[name](flow, self._place))


class Observation(Drawer):
    def __init__(self, model: ResolvedModel) -> None:
        super().__init__("obs", model.observation, random_numbers.of_observation)


def _is_observation(value: Any) -> bool:
    return isinstance(value, Fields) and value.label == "obs"


class Cell(Drawer):
    def __init__(self, flow: ModelFlow) -> None:
        types = flow.model.state | dict.fromkeys([*AXES, "iteration"], "i8")
        super().__init__("cell", types, random_numbers.of_cell)
        #: The variable that says which memory each vector has.
        self._memory = {
            name: flow.declare(f"cell.{name}", Owned()) for name in types if size_of(types[name])
        }

    def _note_vector(self, flow: ModelFlow, name: str, vector: Array) -> None:
        flow.stored_vectors.note_field(name, vector, flow.variables.get(self._memory[name]))

    def _store_vector(self, flow: ModelFlow, name: str, value: Any) -> Value:
        """Returns the address of the vector's new members."""
        variable, dtype = self._memory[name], widened(self._types[name])
        if memory := flow.stored_vectors.own_memory(name, value, dtype.shape[0]):
            stored = value
        else:
            stored, memory = _as_vector(flow, name, value, dtype), Owned()
            others = flow.named_values(without=[variable])
            flow.stored_vectors.note_made(memory, flow.loop_headers())
            flow.stored_vectors.note_copy(name, memory, value, others, flow.moment())
        flow.variables[variable] = memory
        return stored.pointer

    def get(self, flow: ModelFlow, name: str) -> Any:
        if name == "iteration":
            return flow.scope.frame(Slot.ITERATION)
        if name in AXES:
            return flow.scope[f"centre.{AXES.index(name)}"]
        if size_of(self._types.get(name)):
            # The model may change the members in place.
            flow.assigned_at.setdefault(name, {})[flow.site().detail] = None
        return super().get(flow, name)

    def set(self, flow: ModelFlow, name: str, value: Any) -> None:
        if name not in flow.model.state:
            if name not in self.names():
                raise UserCodeError(f"`cell` has no `{name}`. It has: {', '.join(self.names())}.")
            super().set(flow, name, value)
        dtype = flow.model.state[name]
        if size_of(dtype):
            stored = self._store_vector(flow, name, value)
        elif dtype.startswith("f"):
            stored = as_float(flow, value)
        else:
            stored = flow.value(as_integer(flow, value), I64)
        flow.scope[f"cell.{name}"] = stored
        flow.assigned_at.setdefault(name, {})[flow.site().detail] = None


def _broadcast(flow: ModelFlow, name: str, value: Any, dtype: np.dtype) -> Array:
    """A value for the vector `name`, as an array of its length. One number fills every member."""
    if value is None:
        flow.refuse(f"`{name}` must be an array or a number, not None.", value)
    given = arrays.as_array(flow, (value,) if number_type(value) else value)
    length, size = given.shape[0], dtype.shape[0]
    if given.ndim != 1 or (isinstance(length, int) and length not in (1, size)):
        got = f"{length} of them" if given.ndim == 1 else f"{given.ndim} dimensions"
        flow.refuse(f"`{name}` has {size} members, but is given {got}.", value)
    if not np.can_cast(given.dtype, dtype.base, "same_kind"):
        flow.refuse(f"`{name}` holds integers. Convert its value with `.astype(int)`.", value)
    return arrays.broadcast_to(flow, given, (size,))


def _as_vector(flow: ModelFlow, name: str, value: Any, dtype: np.dtype) -> Array:
    """A new array of `dtype` that holds the value."""
    if isinstance(value, Choice):
        return flow.cases(value, lambda option: _as_vector(flow, name, option, dtype))
    return arrays.array(flow, _broadcast(flow, name, value, dtype), dtype.base)


def _members(flow: ModelFlow, name: str, value: Any, size: int) -> tuple[Value, ...]:
    if isinstance(value, Choice):
        return flow.cases(value, lambda option: _members(flow, name, option, size))
    if number_type(value):
        return (as_float(flow, value),) * size
    given = _broadcast(flow, name, value, np.dtype((float, (size,))))
    return tuple(as_float(flow, arrays.load(flow, arrays.row(given, n))) for n in range(size))


def _place(flow: ModelFlow, what: str, given: Any, whole: bool) -> list[Value]:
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
        return ["interpolate", "iteration", "shape", "parameters", "statistics", "substep"]

    def get(self, flow: ModelFlow, name: str) -> Any:
        if name == "shape":
            return tuple(flow.scope.frame(Slot.SHAPE + axis) for axis in flow.model.axes)
        if name == "iteration":
            return flow.scope.frame(Slot.ITERATION)
        if name == "substep":
            return flow.scope.frame(Slot.SUBSTEP) if flow.model.substeps > 1 else 0
        if name == "statistics":
            return Statistics(flow.model)
        return flow.parameters if name == "parameters" else Intrinsic(self.interpolate)

    def _note_read(self, reach: Any) -> None:
        self.read = tuple(map(max, self.read, reach))

    def item(self, flow: ModelFlow, index: Any) -> Any:
        if isinstance(index, str):
            raise UserCodeError("a field is an attribute of a cell, as in `state[k, j, i].t`.")
        self._note_read(self.reach)
        if flow.scope.is_padded:
            flow.note_obstacle(advice.FIXED_OFFSETS, certain=False)
        else:
            flow.note_obstacle(advice.ONLY_INTERPOLATE)
        place = _place(flow, "state[...]", [index], whole=True)
        return _state_cell(flow, flow.scope.read(place, self.reach, flow.site()))

    def interpolate(self, flow: ModelFlow, *given: Any) -> Any:
        if len(given) == 1 and _is_observation(given[0]):
            self._note_read([int(axis in flow.model.axes) for axis in range(3)])
            return _state_cell(flow, flow.scope.interpolate_at_observation())
        self._note_read(self.reach)
        flow.note_obstacle(advice.ONLY_INTERPOLATE)
        place = _place(flow, "state.interpolate", given, whole=False)
        return _state_cell(flow, flow.scope.interpolate_at(place, self.reach, flow.site()))


class Statistics(Fields):
    """`state.statistics`: those of the iteration before."""

    def __init__(self, model: ResolvedModel) -> None:
        super().__init__("state.statistics", dict.fromkeys(model.statistics, "f8"))

    def get(self, flow: ModelFlow, name: str) -> Any:
        flow.reads_statistics = True
        fold = flow.model.statistics[name]
        first = list(flow.model.statistic_lanes).index(member_names(name, fold)[0])

        def member(number: int) -> Value:
            value = flow.scope["frame"].load(F64, 8 * (Slot.STATISTICS + first + number))
            if not (empty := statistics.of_nothing(fold)):
                return value
            is_empty = value.equals(math.copysign(statistics.LARGEST, empty))
            return flow.value(empty, F64).where(is_empty, value)

        if not fold.size:
            return member(0)
        members = arrays.as_array(flow, tuple(map(member, range(fold.size))))
        return widened_copy(flow, members)


def _state_cell(flow: ModelFlow, values: list[Value]) -> Instance:
    return Instance(StateCell, tuple(flow.model.state), tuple(values))


def _require_declared(what: str, name: str, declared: Any) -> None:
    if name not in declared:
        known = ", ".join(declared) or "nothing"
        raise UserCodeError(f"`{name}` is not a field of the model's {what}, which has: {known}.")


def _values(flow: ModelFlow, what: str, given: dict[str, Any], declared: Any) -> dict[str, Value]:
    """The emitted numbers, with an entry for each member of a vector."""
    values: dict[str, Value] = {}
    for name, value in given.items():
        _require_declared(what, name, declared)
        if size := declared[name].size:
            members = (as_float(flow, it) for it in _members(flow, name, value, size))
            values |= dict(zip(member_names(name, declared[name]), members, strict=True))
            continue
        if not isinstance(value, Choice) and not number_type(value):
            flow.refuse(f"`{name}` must be a number, not {describe(value)}.", value)
        values[name] = as_float(flow, value)
    return values


class CellEmitter(View):
    """The `emit` of an aggregate."""

    label = "emit"

    def names(self) -> list[str]:
        return ["statistics"]

    def get(self, flow: ModelFlow, name: str) -> Any:
        return Intrinsic(getattr(self, name))

    def call(self, flow: ModelFlow, /, *index: Any, **given: Any) -> None:
        raise UserCodeError("only a trigger emits transitions. An aggregate has `emit.statistics`.")

    def statistics(self, flow: ModelFlow, /, **given: Any) -> None:
        flow.scope.count(_values(flow, "statistics", given, flow.model.statistics), flow.site())

    statistics.takes_choices = True  # type: ignore[attr-defined]


class Emitter(CellEmitter):
    """The `emit` of a trigger."""

    def names(self) -> list[str]:
        return ["spread", "statistics", "diagnostics"]

    def call(self, flow: ModelFlow, /, *index: Any, **given: Any) -> None:
        place = _place(flow, "emit", index, whole=True)
        flow.emit(place, _values(flow, "transition", given, flow.model.transition))

    def spread(self, flow: ModelFlow, obs: Any, /, *windows: Any, **given: Any) -> None:
        model, scope = flow.model, flow.scope
        if not _is_observation(obs) or len(windows) not in (1, model.ndim):
            raise UserCodeError("emit.spread takes `obs`, then one function or one for each axis.")
        scope.write_values(_values(flow, "transition", given, model.transition))
        for axis, window in zip(model.axes, windows * model.ndim, strict=False):
            write_weights(flow, axis, window)
        scope.finish_spread(flow.site())

    def diagnostics(self, flow: ModelFlow, /, **given: Any) -> None:
        _diagnostics(flow, given)

    call.takes_choices = diagnostics.takes_choices = True  # type: ignore[attr-defined]


class Diagnoser(Emitter):
    """The `emit` of the trigger's copy that writes diagnostics. Its other methods do nothing."""

    def __init__(self, flow: ModelFlow) -> None:
        """Clears the record of the present item."""
        self._fields = flattened(flow.model.diagnostics)
        self._layout = record_dtype(self._fields)
        self._bytes = self._layout.itemsize + len(self._fields)
        flow.clear(self._record(flow), self._bytes)

    def _record(self, flow: ModelFlow) -> Value:
        return flow.scope.frame(Slot.OUTPUT).offset(flow.scope["item"] * self._bytes)

    def call(self, flow: ModelFlow, /, *arguments: Any, **given: Any) -> None:
        pass

    spread = statistics = call

    def diagnostics(self, flow: ModelFlow, /, **given: Any) -> None:
        values, record = _diagnostics(flow, given), self._record(flow)
        for number, (name, dtype) in enumerate(self._fields.items()):
            if name in values:
                record.store(values[name].to(STORED[dtype]), self._layout.fields[name][1])  # type: ignore[index]
                record.store(flow.value(1, "i8"), self._layout.itemsize + number)

    call.takes_choices = diagnostics.takes_choices = True  # type: ignore[attr-defined]


def _diagnostics(flow: ModelFlow, given: dict[str, Any]) -> dict[str, Value]:
    """The values, with an entry for each member of a vector. Every NaN gets the same bits."""
    declared, values = flow.model.diagnostics, {}
    for name, value in given.items():
        _require_declared("diagnostics", name, declared)
        dtype, items = item_of(declared[name]), [value]
        if size := size_of(declared[name]):
            vector = _as_vector(flow, name, value, widened(declared[name]))
            items = [arrays.load(flow, arrays.row(vector, n)) for n in range(size)]
        for member, item in zip(member_names(name, declared[name]), items, strict=True):
            if dtype.startswith("f"):
                number = as_float(flow, item)
                values[member] = number.where(number.equals(number), math.nan)
            else:
                values[member] = cast(flow, as_integer(flow, item), dtype)
    return values


@intrinsic(nearby, fold=False)
def cells_near(flow: ModelFlow, obs: Any) -> Any:
    if isinstance(obs, Overlay) and (method := objects.method(obs.changes, "_nearby")):
        return flow.invoke(method)
    if not _is_observation(obs):
        raise UserCodeError("nearby takes the observation, as in `nearby(obs)`.")
    return NEARBY


NEARBY = Nearby()
