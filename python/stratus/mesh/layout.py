"""A mesh's centres, the triangles between them, and the slot that each one has."""

import weakref
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np

from stratus import native
from stratus.cached import cached_property
from stratus.errors import InvalidError
from stratus.mesh import sphere

#: The fields in which a simulation keeps each slot's cell, counted from 1, and that cell's centre.
#: An empty slot has zeros. No field of a user's can begin with an underscore.
CELL_FIELD, CENTRE_FIELDS = "_mesh_cell", ("_mesh_x", "_mesh_y", "_mesh_z")
HIDDEN_STATE = {CELL_FIELD: "i4"} | dict.fromkeys(CENTRE_FIELDS, "f8")
#: The most slots for each cell, in a mesh so large that their memory matters.
MAX_SLOTS_PER_CELL, MIN_LIMITED_SLOTS = 3, 1 << 17

#: The layouts that are in use, by their digests.
KNOWN: "weakref.WeakValueDictionary[str, Layout]" = weakref.WeakValueDictionary()


class SlotMap(NamedTuple):
    """Each cell's row and column in a box of this shape."""

    slots: np.ndarray
    shape: tuple[int, int]
    #: The hemisphere that faces away from this vector is folded onto the other one.
    up: tuple[float, ...]


class Layout:
    """`degrees` are from `sphere.rounded`. A simulation's layout has its `stored` map."""

    def __init__(self, degrees: np.ndarray, stored: SlotMap | None = None) -> None:
        self.degrees, self.points = degrees, sphere.unit_vectors(degrees)
        degrees.flags.writeable = False
        self.slots, self.shape, self.up = stored or self._new_map()
        #: A hash of the places alone, and one of their slots too.
        self.places_digest = sphere.digest_of(degrees)
        self.digest = sphere.digest_of(degrees, self.slots, np.array(self.shape))
        self._reaches: dict[tuple[float | None, bool], tuple[int, ...]] = {}
        KNOWN[self.digest] = self

    @classmethod
    def from_fields(cls, cells: np.ndarray, centres: Sequence[np.ndarray], up: Any) -> "Layout":
        """From one level of a simulation's hidden fields."""
        rows, columns = np.nonzero(cells)
        order = np.argsort(cells[rows, columns])
        rows, columns = rows[order], columns[order]
        points = np.stack([it[rows, columns] for it in centres], axis=1)
        slots = np.stack([rows, columns], axis=1).astype("u4")
        return cls(sphere.degrees_of(points), SlotMap(slots, cells.shape, tuple(up)))

    def __len__(self) -> int:
        return len(self.degrees)

    def __getstate__(self) -> dict[str, Any]:
        return {key: it for key, it in vars(self).items() if key != "centres"}

    @cached_property
    def centres(self) -> native.Centres:
        """The search tree and the triangles."""
        return native.Centres(self.points)

    @property
    def triangles(self) -> np.ndarray:
        """The three cells of each triangle, anticlockwise."""
        return np.frombuffer(self.centres.triangles(), "u4").reshape(-1, 3)

    @cached_property
    def spacings(self) -> tuple[float, float]:
        """The side of a square with the area of the smallest cells, and of the largest."""
        areas = np.frombuffer(self.centres.areas())
        return float(np.sqrt(areas.min())), float(np.sqrt(areas.max()))

    def reach(self, chord: float | None, at_nearest: bool) -> tuple[int, ...]:
        """The most rows and columns from an observation's slot to a cell within this chord.

        With no chord, it is to a corner of the observation's triangle.
        """
        if (key := (chord, at_nearest)) not in self._reaches:
            self._reaches[key] = tuple(
                self.centres.triangle_reach(self.slots, at_nearest)
                if chord is None
                else self.centres.reach(self.slots, chord * (1 + 1e-9), at_nearest)
            )
        return self._reaches[key]

    @cached_property
    def _positions(self) -> np.ndarray:
        return np.ravel_multi_index(tuple(self.slots.T), self.shape)

    def in_slots(self, values: np.ndarray) -> np.ndarray:
        """An array whose last axis is along the cells, with rows and columns in its place."""
        leading = values.shape[:-1]
        spread = np.zeros((*leading, self.shape[0] * self.shape[1]), values.dtype)
        for level in np.ndindex(leading):
            spread[level][self._positions] = values[level]
        return spread.reshape(*leading, *self.shape)

    def fields(self) -> dict[str, np.ndarray]:
        """The hidden fields of a simulation, which are the same on every level."""
        numbers = np.arange(1, len(self) + 1, dtype="i4")
        return dict(zip(HIDDEN_STATE, map(self.in_slots, [numbers, *self.points.T]), strict=True))

    def _new_map(self) -> SlotMap:
        if isolated := self.centres.isolated():
            latitude, longitude = self.degrees[min(isolated)]
            raise InvalidError(
                f"Cell {min(isolated)} of the mesh, at {latitude:.5f} N, {longitude:.5f} E, forms "
                "no triangle with its neighbours. It has the centre of another cell, or lies "
                "alone or in a single line of cells, or is over three times as long as it is wide."
            )
        slots, (rows, columns), up = self.centres.slot_map()
        if rows * columns > max(MAX_SLOTS_PER_CELL * len(self), MIN_LIMITED_SLOTS):
            raise InvalidError(
                f"The mesh's outline or spacing is too uneven: its {len(self):,} cells would take "
                f"the memory of {rows * columns:,}. Analyse its parts one at a time."
            )
        return SlotMap(np.frombuffer(slots, "u4").reshape(-1, 2), (rows, columns), tuple(up))
