"""Checks that member files are of one ensemble, and lie where a grid does."""

from typing import Any

import numpy as np

from stratus.grid import Grid
from stratus.member_files import wrf
from stratus.member_files.meshes import MeshMember

#: How far a file's cells may be from a grid's, or from the first member's, in cells.
_MAX_SHIFT = 0.5
#: A few times the rounding of a longitude in 32 bits.
_ROUNDING_DEGREES = 5e-5


class Domain:
    """What each file is compared with: the first one, and the grid if there is any."""

    def __init__(self, first: wrf.Member, grid: Grid | None) -> None:
        self._identity, self._places, self._grid = first.identity(), first.places(), grid

    def check(self, member: wrf.Member) -> None:
        """Raises `ValueError` if a file has another time, shape, spacing or place."""
        _check_identity(member.identity(), self._identity)
        if (places := member.places()) and self._places and places.names == self._places.names:
            apart = (np.subtract(places.degrees, self._places.degrees) + 180) % 360 - 180
            cell = np.degrees(float(getattr(member.file, "DX", 0)) / wrf.EARTH_RADIUS_M)
            if (np.hypot(*apart) > max(_MAX_SHIFT * cell, _ROUNDING_DEGREES)).any():
                raise ValueError(f"its {places.names} lie elsewhere than the first member's")
        if self._grid is None or len(self._grid.shape) < 2:
            return
        _check_spacing(member, self._grid)
        if places and self._grid.crs and not abs(places.shifts(self._grid)).max() < _MAX_SHIFT:
            raise ValueError(f"its {places.names} lie elsewhere than the simulation's grid")


class MeshDomain:
    """The same for files on a mesh."""

    def __init__(self, first: MeshMember) -> None:
        self._identity = first.identity()

    def check(self, member: MeshMember) -> None:
        """Raises `ValueError` if a file has another time, other cells or other levels."""
        member.check()
        _check_identity(member.identity(), self._identity)


def _check_identity(identity: dict[str, Any], of_first: dict[str, Any]) -> None:
    for key, own in identity.items():
        if own != (first := of_first.get(key)):
            raise ValueError(f"its {key} is {own}, but the first member's is {first}")


def _check_spacing(member: wrf.Member, grid: Grid) -> None:
    spacing = grid.mean_spacing[-2:]
    if grid.units["x"] != "m" and (grid.crs or spacing == (1, 1)):
        return
    # A grid with no projection has no units, and may be in kilometres.
    units_m = np.array([1] if grid.crs else [1, 1000])
    for name, wanted in zip(("DY", "DX"), spacing, strict=True):
        own = float(getattr(member.file, name, wanted))
        if not np.isclose(own, wanted * units_m, rtol=1e-3).any():
            raise ValueError(f"its {name} is {own:g}, but the simulation's is {wanted:g}")
