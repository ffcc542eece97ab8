"""Checks that member files are of one ensemble, and lie where a simulation does."""

from collections.abc import Collection, Mapping
from typing import Any

import numpy as np

from stratus.client.coordinates import is_pressure
from stratus.grid import Grid
from stratus.member_files import wrf
from stratus.member_files.meshes import MeshMember
from stratus.mesh import Mesh
from stratus.mesh.file_levels import LEVEL_NUMBERS
from stratus.placing import quantities
from stratus.placing.domain import Domain, placed
from stratus.placing.vertical import UPWARDS_KEY

#: How far a file's cells may be from a grid's, or from the first member's, in cells.
_MAX_SHIFT = 0.5
#: A few times the rounding of a longitude in 32 bits.
_ROUNDING_DEGREES = 5e-5


class OnAGrid:
    """What each file is compared with: the first one, and the domain."""

    def __init__(self, first: wrf.Member, domain: Domain) -> None:
        self._identity, self._places, self._grid = first.identity(), first.places(), domain.grid
        if count := first.sizes.get(wrf.DIMENSIONS[0]):
            rising = "z", np.arange(count), {"axis": "Z", UPWARDS_KEY: 1}
            _check_levels("WRF's variables", count, {wrf.DIMENSIONS[0]: rising}, domain)

    def check(self, member: wrf.Member, names: Collection[str] = ()) -> None:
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


class OnAMesh:
    """The same for files on a mesh. With `is_vouched_for`, the user has said which mesh."""

    def __init__(self, first: MeshMember, domain: Domain, is_vouched_for: bool) -> None:
        self._identity, self._domain = first.identity(), domain
        self._is_vouched_for = is_vouched_for

    def check(self, member: MeshMember, names: Collection[str] = ()) -> None:
        """Raises `ValueError` if a file has another time or cells, or these fields other levels."""
        contents, domain = member.contents, self._domain
        assert domain.cells is not None
        domain.cells.check(contents)
        if not (self._is_vouched_for or domain.cells.is_shown_by(contents)):
            raise ValueError(
                "nothing in it shows that its cells are the mesh's, in the mesh's order. If they "
                "are, give `MemberFiles(paths, grid=sim.grid)`, or the mesh's own file as `grid`"
            )
        _check_identity(member.identity(), self._identity)
        levels = {member.level_dimension(name): name for name in names}
        for level, name in ((k, it) for k, it in levels.items() if k):
            labels = domain.level_labels(contents, member.cells, level, names)
            _check_levels(name, contents.sizes[level], labels, domain)
        for name in (it for it in names if it in contents and not member.level_dimension(it)):
            scalars = map(contents.label, contents.scalars_of(name))
            _check_levels(name, None, {it.name: it for it in scalars if is_pressure(it)}, domain)


def check_stated_levels(mesh: Mesh, domain: Domain) -> None:
    """Raises if the mesh that files were said to be on has other levels than the domain."""
    if mesh.levels and mesh.vertical != LEVEL_NUMBERS and domain.vertical:
        _check_levels("`grid`", len(mesh.levels), {"z": ("z", *mesh._z())}, domain)


def check_heights(first: wrf.Member, domain: Domain) -> None:
    """Raises if a row would be put a whole level from where this file has its height."""
    wanted = first.has("PH") and first.has("PHB") and domain.heights and domain.heights()
    if not isinstance(wanted, np.ndarray) or (own := first.heights()).shape != wanted.shape:
        return
    if (is_off := abs(own - wanted) > abs(np.gradient(wanted, axis=0))).any():
        at = tuple(np.argwhere(is_off)[0].tolist())
        raise ValueError(
            f"its cell {at} is at {own[at]:.0f} m, over a level from the {wanted[at]:.0f} m that "
            "the simulation keeps. Start a new simulation from these files. To use the old heights "
            "all the same, give `MemberFiles(paths, grid=sim.grid)`"
        )


def check_units(member: Any, names: Collection[str], wanted: dict[str, tuple[Any, str]]) -> None:
    """Raises if a variable has other units than `wanted`, which learns those that it lacks."""
    for name in (it for it in names if it in member.file.variables):
        if own := getattr(member.file[name], "units", None):
            quantities.check_units(
                name, own, *wanted.setdefault(name, (own, "the first member's is in"))
            )


def stated_units(attributes: Mapping[str, Any], whose: str) -> dict[str, tuple[Any, str]]:
    """What `check_units` takes, from each field's attributes."""
    return {name: (it["units"], whose) for name, it in attributes.items() if it.get("units")}


def _check_levels(name: str, count: int | None, labels: Mapping[Any, Any], domain: Domain) -> None:
    """Files are written back as they were read, so they must have the domain's own order."""
    import xarray as xr

    numbers = xr.DataArray(np.arange(count or 1), dims="z" if count else "x").assign_coords(labels)
    if placed(name, numbers, Domain(domain.vertical)).values[0]:
        raise ValueError(
            f"the simulation's levels are not in the order of the files, by the labels of {name}. "
            "Turn one of them"
        )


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
