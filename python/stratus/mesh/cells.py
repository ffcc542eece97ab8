"""What a file or a Dataset on a mesh is compared with. Its cells must be these, in this order."""

from collections.abc import Mapping
from typing import NamedTuple

import numpy as np

from stratus.mesh import file_levels, sphere
from stratus.mesh.centres import dimension_of, each_member, marks_of, places_of
from stratus.mesh.contents import Contents

#: How far a file's centres may be from a mesh's: this share of the finest cells, or what float32
#: does to a longitude in radians.
_TOLERANCE, _ROUNDING = 0.01, 1e-6
_HEIGHT_TOLERANCE_M = 0.1


class Cells(NamedTuple):
    degrees: np.ndarray
    marks: Mapping[str, str]
    #: That of the finest cells, in radians.
    spacing: float = 0.0
    #: By level and cell, if they vary by column and are known.
    heights: np.ndarray | None = None

    def check(self, contents: Contents) -> str:
        """Returns the dimension of a file's cells. Raises `ValueError` if they are other cells."""
        for member in each_member(contents):
            dimension = dimension_of(member, len(self.degrees))
            self.check_marks(marks_of(member))
            if places := places_of(member):
                self.check_degrees(places.degrees, places.names)
            if self.heights is not None:
                self.check_heights(file_levels.heights_of(member, dimension))
        return dimension

    def is_shown_by(self, contents: Contents) -> bool:
        """Whether a file has anything by which the order of its cells can be checked."""
        return bool(self.marks.keys() & marks_of(contents).keys() or places_of(contents))

    def check_marks(self, marks: Mapping[str, str]) -> None:
        for name in (name for name, own in marks.items() if self.marks.get(name, own) != own):
            raise ValueError(f"its {name} is not the mesh's, so its cells or their order differ")

    def check_heights(self, own: np.ndarray | None) -> None:
        if own is None or (wanted := self.heights) is None:
            return
        if own.shape != wanted.shape or not abs(own - wanted).max() <= _HEIGHT_TOLERANCE_M:
            raise ValueError("its heights are not the mesh's, which a simulation keeps")

    def check_degrees(self, degrees: np.ndarray, names: str = "centres") -> None:
        """The same for the centres alone."""
        if np.array_equal(*(both := (degrees, self.degrees))):
            return
        own, wanted = map(sphere.unit_vectors, both)
        limit = max(_TOLERANCE * self.spacing, _ROUNDING)
        if own.shape != wanted.shape:
            raise ValueError(f"it has {len(own):,} cells, but the mesh has {len(wanted):,}")
        if (is_near := (abs(own - wanted) <= limit).all(axis=1)).all():
            return
        is_shuffled = (abs(np.sort(own, axis=0) - np.sort(wanted, axis=0)) <= limit).all()
        cause = "has its cells in another order" if is_shuffled else "is of another mesh"
        cell = is_near.argmin()
        here, there = (f"{it[cell, 0]:.4f} N, {it[cell, 1]:.4f} E" for it in both)
        raise ValueError(
            f"it {cause}: its {names} put cell {cell} at {here}, but the mesh has it at {there}"
        )
