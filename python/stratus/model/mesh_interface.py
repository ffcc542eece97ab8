"""What `obs`, `state`, `emit` and `cell` are on a mesh.

This is compiled into a model, and plain Python runs it too. Each class has the changes for an
`overlay`, and holds the arguments that the function would have had on the grid of slots.
"""

import math
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np

from stratus.model.nearby import nearby
from stratus.model.overlay import Overlay, overlay, refuse
from stratus.model.signatures import taken_by_sweep, takes_emit

NO_INDICES = (
    "a mesh has no horizontal indices. A cell's y and x can only be passed on to `emit` and "
    "`state[...]`, as they are. Use `obs.distance(cell)`, `latitude` and `longitude`."
)
NO_STENCILS = "on a mesh, a cell has no neighbours along y and x, but only above and below it."
NOT_A_CELL = "on a mesh, this takes a cell of `nearby(obs)`, or `(k, cell.y, cell.x)`."
NO_SPREAD = (
    "a mesh has no axes to spread along. Loop over `nearby(obs)`, with `obs.distance(cell)`."
)
ONLY_AT_OBSERVATIONS = "on a mesh, only a trigger interpolates, and only at its observation."
UNREAD = "a candidate may be no cell, so it can only be passed on to `emit`."
TOO_FAR_TO_READ = (
    "`nearby` reads where each cell is, but this model's `read` is 0, or its reach is over 128 of "
    "the mesh's finest cells. Loop over `obs.candidates()`."
)


class Geometry(NamedTuple):
    """The constants of one model on one mesh."""

    #: The sphere's, in metres.
    radius: float
    has_levels: bool
    #: Each level's coordinate, or `None` if the field `height` has it or there are no levels.
    levels: Any
    has_kinds: bool
    #: By kind: the reach as a chord of the unit sphere, and in the units of the levels. Each is
    #: infinite where the reach in slots says all.
    chords: Any
    verticals: Any
    reads_nearby: bool
    #: Whether a row's slot is that of its nearest cell. Otherwise it is that of its first corner.
    at_nearest: bool
    patches: Any
    up: tuple[float, ...]
    #: The class that `state.interpolate` gives.
    interpolated: Any


def arc(squared_chord):
    """The angle between two points of the unit sphere. Up to 600 km, it needs no call."""
    s = squared_chord
    if s > 0.01:
        return 2 * math.asin(min(math.sqrt(s) / 2, 1.0))
    series = 3 / 640 + s * (5 / 7168 + s * (35 / 294912 + s * (63 / 2883584)))
    return math.sqrt(s) * (1 + s * (1 / 24 + s * series))


def _squared_chord(at, x, y, z):
    dx, dy, dz = at._mesh_x - x, at._mesh_y - y, at._mesh_z - z
    return dx * dx + dy * dy + dz * dz


def _turn(one, other):
    """The cosine and sine of the angle from `other`'s east to `one`'s, along the arc between them.

    Even a pole's unit vector has a tiny x and y, which point along the longitude that it was given.
    """
    (x, y, z), (a, b, c) = (
        (one._mesh_x, one._mesh_y, one._mesh_z),
        (other._mesh_x, other._mesh_y, other._mesh_z),
    )
    rings = math.sqrt(x * x + y * y) * math.sqrt(a * a + b * b)
    along, across = (x * a + y * b) / rings, (y * a - x * b) / rings
    cosine, sine = along * (1 + z * c) + rings, across * (z + c)
    length = math.sqrt(cosine * cosine + sine * sine)
    return cosine / length, sine / length


def _latitude(at):
    return math.degrees(math.atan2(at._mesh_z, math.hypot(at._mesh_x, at._mesh_y)))


def _longitude(at):
    return math.degrees(math.atan2(at._mesh_y, at._mesh_x))


@dataclass(eq=False)
class HorizontalIndex:
    """What stands for a y or an x. It is no number."""

    def _as_a_number(self, *others):
        refuse(NO_INDICES)

    def _moved(self, other):
        refuse(f"{NO_STENCILS} It also has no distances by index: use `obs.distance(cell)`.")

    __add__ = __radd__ = __sub__ = __rsub__ = _moved
    __mul__ = __rmul__ = __truediv__ = __floordiv__ = __mod__ = __pow__ = __neg__ = _as_a_number
    __rtruediv__ = __rfloordiv__ = __rmod__ = __rpow__ = _as_a_number
    __eq__ = __ne__ = __lt__ = __le__ = __gt__ = __ge__ = _as_a_number
    __bool__ = __int__ = __float__ = __index__ = __abs__ = _as_a_number


@dataclass(eq=False)
class Column(HorizontalIndex):
    """Both the y and the x of a slot."""

    _j: int
    _i: int


@dataclass(eq=False)
class Candidate(Column):
    """A slot that may be empty."""


def _cell(slot, column):
    return (*slot[:-2], column, column)


def _slot(index, geometry):
    """The indices of a cell, from `(k, column, column)` or `(column, column)`."""
    if not (isinstance(index, tuple) and len(index) == 2 + geometry.has_levels):
        refuse(NOT_A_CELL)
    if not (isinstance(index[-2], Column) and isinstance(index[-1], Column)):
        refuse(NOT_A_CELL)
    return (*index[:-2], index[-1]._j, index[-1]._i)


def _read(state, index, geometry):
    slot = _slot(index, geometry)
    if isinstance(index[-1], Candidate):
        refuse(UNREAD)
    return state[slot]


@dataclass(eq=False)
class _InTrigger:
    _obs: Any
    _state: Any
    _geometry: Geometry

    def _reach(self):
        kind = self._obs.kind if self._geometry.has_kinds else 0
        return float(self._geometry.chords[kind]), float(self._geometry.verticals[kind])

    def _measured(self):
        """The slot, squared chord and vertical distance of each cell within reach."""
        obs, geometry, (chord, vertical) = self._obs, self._geometry, self._reach()
        for slot in nearby(obs):
            at, up = self._state[slot], 0.0
            squared = _squared_chord(at, obs._mesh_x, obs._mesh_y, obs._mesh_z)
            if at._mesh_cell == 0 or squared > chord * chord:
                continue
            if geometry.has_levels:
                level = at.height if geometry.levels is None else geometry.levels[slot[0]]
                up = abs(float(level) - obs._mesh_level)
                if up > vertical:
                    continue
            yield slot, squared, up


@dataclass(eq=False)
class Nearby(_InTrigger):
    """The cells within an observation's reach."""

    def __iter__(self):
        for slot, _, _ in self._measured():
            yield _cell(slot, Column(slot[-2], slot[-1]))

    def __len__(self):
        return sum(1 for _ in self)


@dataclass(eq=False)
class Observation(_InTrigger):
    @property
    def y(self):
        refuse(NO_INDICES)

    x = y

    @property
    def place(self):
        obs = self._obs
        return np.array([obs._mesh_x, obs._mesh_y, obs._mesh_z, obs._mesh_level])

    @property
    def nearest(self):
        obs = self._obs
        column = Column(int(obs.y), int(obs.x))
        if not self._geometry.has_levels:
            return column, column
        return min(max(math.floor(obs.z + 0.5), 0), self._state.shape[0] - 1), column, column

    def distance(self, cell):
        at, obs = _read(self._state, cell, self._geometry), self._obs
        squared = _squared_chord(at, obs._mesh_x, obs._mesh_y, obs._mesh_z)
        return self._geometry.radius * arc(squared)

    def candidates(self):
        return self._exact() if self._geometry.reads_nearby else self._estimated()

    def _exact(self):
        for slot, squared, up in self._measured():
            across = self._geometry.radius * math.sqrt(squared)
            yield _cell(slot, Candidate(slot[-2], slot[-1])), across, up

    def _estimated(self):
        obs, geometry, (chord, vertical) = self._obs, self._geometry, self._reach()
        (side, fits, errors, lowest, highest), (up_x, up_y, up_z) = geometry.patches, geometry.up
        fold = 2 * min(obs._mesh_x * up_x + obs._mesh_y * up_y + obs._mesh_z * up_z, 0.0)
        x, y, z = obs._mesh_x - fold * up_x, obs._mesh_y - fold * up_y, obs._mesh_z - fold * up_z
        for slot in nearby(obs):
            j, i, up = slot[-2], slot[-1], 0.0
            row, column = j // side, i // side
            if geometry.levels is not None:
                up = abs(float(geometry.levels[slot[0]]) - obs._mesh_level)
            elif geometry.has_levels:
                above = float(lowest[row, column, slot[0]]) - obs._mesh_level
                up = max(above, obs._mesh_level - float(highest[row, column, slot[0]]), 0.0)
            if up > vertical:
                continue
            fit = fits[row, column]
            dx = float(fit[0, 0] + j * fit[1, 0] + i * fit[2, 0]) - x
            dy = float(fit[0, 1] + j * fit[1, 1] + i * fit[2, 1]) - y
            dz = float(fit[0, 2] + j * fit[1, 2] + i * fit[2, 2]) - z
            squared, error = dx * dx + dy * dy + dz * dz, float(errors[row, column])
            if squared <= (chord + error) * (chord + error):
                across = max(math.sqrt(squared) - error, 0.0)
                yield _cell(slot, Candidate(j, i)), geometry.radius * across, up

    def _nearby(self):
        if not self._geometry.reads_nearby:
            refuse(TOO_FAR_TO_READ)
        return Nearby(self._obs, self._state, self._geometry)


#: What an `Observation` has too, unless the model has fields of these names.
UNLESS_DECLARED = {
    "latitude": property(lambda self: _latitude(self._obs)),
    "longitude": property(lambda self: _longitude(self._obs)),
    "height": property(lambda self: self._obs._mesh_level),
}


def interpolated_field(name):
    """The property of an `Interpolated` for one field."""
    return property(lambda self: self._field(name))


@dataclass(eq=False)
class Interpolated(_InTrigger):
    """The state at an observation. A subclass has a property for each field, so that only the
    fields that are used are computed."""

    #: The level at which all corners are read, or `None` for the observation's own height.
    _level: Any
    #: The names of an eastward and a northward wind, which are interpolated as one vector.
    _wind: tuple[str, ...] = ()

    def _with_wind(self, names):
        # The stored models of storage format 11 take winds for plain numbers.
        wind = names if self._geometry.at_nearest else ()
        return self._geometry.interpolated(
            self._obs, self._state, self._geometry, self._level, wind
        )

    def _field(self, name):
        obs = self._obs
        offsets, weights, shifts = obs._mesh_offsets, obs._mesh_weights, obs._mesh_shifts
        if self._geometry.at_nearest:
            row, column, skipped = int(obs.y) + int(offsets[0]), int(obs.x) + int(offsets[1]), 0
        else:
            row, column, skipped = int(obs.y), int(obs.x), 2
        total = first = self._at_corner(name, row, column, float(shifts[0]))
        for corner in range(1, 3):
            if weights[corner] > 0:
                j = int(obs.y) + int(offsets[2 * corner - skipped])
                i = int(obs.x) + int(offsets[2 * corner + 1 - skipped])
                other = self._at_corner(name, j, i, float(shifts[corner]))
                total = total + float(weights[corner]) * (other - first)
        return total

    def _at_corner(self, name, j, i, shift):
        """A wind is turned from the corner's own east and north to the observation's."""
        if name not in self._wind:
            return self._in_column(name, j, i, shift)
        u, v = (
            self._in_column(self._wind[0], j, i, shift),
            self._in_column(self._wind[1], j, i, shift),
        )
        cell = (
            self._state[self._any_level(), j, i] if self._geometry.has_levels else self._state[j, i]
        )
        cosine, sine = _turn(cell, self._obs)
        return cosine * u - sine * v if name == self._wind[0] else sine * u + cosine * v

    def _any_level(self):
        return min(max(int(self._obs.z), 0), self._state.shape[0] - 1)

    def _in_column(self, name, j, i, shift):
        state = self._state
        if not self._geometry.has_levels:
            return 1.0 * getattr(state[j, i], name)
        if self._level is not None:
            return 1.0 * getattr(state[self._level, j, i], name)
        top = state.shape[0] - 1.0
        z = min(max(min(max(self._obs.z, 0.0), top) + shift, 0.0), top)
        low = int(z)
        below, above = getattr(state[low, j, i], name), getattr(state[math.ceil(z), j, i], name)
        return below + (z - low) * (above - below)


@dataclass(eq=False)
class State(_InTrigger):
    """In an aggregate or a stage, `_obs` is `None`."""

    @property
    def shape(self):
        return _cell(self._state.shape, HorizontalIndex())

    def __getitem__(self, index):
        return _read(self._state, index, self._geometry)

    def interpolate(self, *place, z=None):
        if self._obs is None or len(place) != 1 or not isinstance(place[0], Overlay):
            refuse(ONLY_AT_OBSERVATIONS)
        return self._geometry.interpolated(self._obs, self._state, self._geometry, z)


@dataclass(eq=False)
class Emit:
    _geometry: Geometry

    @property
    def spread(self):
        refuse(NO_SPREAD)

    def _arguments(self, index):
        return _slot(index[0] if len(index) == 1 else index, self._geometry)


@dataclass(eq=False)
class Cell:
    _cell: Any
    _geometry: Geometry

    @property
    def y(self):
        return Column(self._cell.y, self._cell.x)

    x = y

    @property
    def latitude(self):
        return _latitude(self._cell)

    @property
    def longitude(self):
        return _longitude(self._cell)

    def distance(self, place):
        squared = _squared_chord(self._cell, float(place[0]), float(place[1]), float(place[2]))
        return self._geometry.radius * arc(squared)


@dataclass(eq=False)
class CellOverTerrain(Cell):
    _FIXED = ("height",)


def trigger_on(function, geometry, observation):
    """The trigger that nodes run, for a user's `function`. `observation` is a class of changes."""

    def trigger(obs, state, emit):
        return function(
            overlay(obs, observation(obs, state, geometry)),
            overlay(state, State(obs, state, geometry)),
            overlay(emit, Emit(geometry)),
        )

    return _standing_for(function, trigger)


def sweep_on(function, geometry, is_stage):
    """The same for an aggregate or a stage. It does not run for an empty slot."""
    count = taken_by_sweep(function, is_stage)
    changes = CellOverTerrain if geometry.has_levels and geometry.levels is None else Cell

    def run(cell, totals, state, emits):
        if cell._mesh_cell == 0:
            return None
        cell, state = (
            overlay(cell, changes(cell, geometry)),
            overlay(state, State(None, state, geometry)),
        )
        return function(*(cell, *totals, state, *emits)[:count])

    def stage(cell, state):
        return run(cell, (), state, ())

    def aggregate(cell, total, state):
        return run(cell, (total,), state, ())

    def aggregate_with_statistics(cell, total, state, emit):
        return run(cell, (total,), state, (emit,))

    if is_stage:
        return _standing_for(function, stage)
    has_statistics = takes_emit(function, is_stage)
    return _standing_for(function, aggregate_with_statistics if has_statistics else aggregate)


def _standing_for(function, wrapper):
    wrapper.stands_for = function
    return wrapper
