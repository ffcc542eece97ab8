"""`Mesh`, which users see, and `SlotGrid`, which stands for it in the rest of the client."""

import copy
import json
from collections.abc import Mapping, Sequence
from dataclasses import replace
from typing import TYPE_CHECKING, Any, Self

import numpy as np
from numpy.typing import ArrayLike, NDArray

from stratus.cached import cached_property
from stratus.errors import InvalidError
from stratus.grid import Grid
from stratus.mesh import file_levels, files, rows, sphere
from stratus.mesh.cells import Cells
from stratus.mesh.edges import Edges
from stratus.mesh.layout import Layout
from stratus.mesh.patches import Patches
from stratus.placing.vertical import UPWARDS_KEY, Vertical
from stratus.units import in_units

if TYPE_CHECKING:
    import xarray as xr

#: The scalar coordinate in a simulation's metadata whose attributes describe its mesh.
METADATA_KEY = "stratus_mesh"
#: Its attributes that do not say where the cells are, and that a mesh may lack.
_KEPT = ("rows", "marks", "alias", "upwards")
_TAKEN = ("", "z", "y", "x", "member", "latitude", "longitude")
_LEVEL_NUMBER = {"standard_name": "model_level_number", "units": "1"}


class Mesh:
    """An unstructured mesh on the sphere, with or without levels. `Mesh.read` takes one from files.

    Args:
        latitude: That of each cell's centre, in degrees.
        longitude: Likewise.
        levels: The height of each level above sea level, in metres. An array with a row for each
            level and a column for each cell gives each cell's own height, as over terrain.
        vertical: The CF attributes of levels that are no heights, as in `{"units": "Pa"}`.
        dimension: What Datasets call the dimension of the cells.
        radius: That of the sphere, in metres.
    """

    _upwards: int
    _alias: list[Any]

    def __init__(
        self,
        latitude: ArrayLike,
        longitude: ArrayLike,
        *,
        levels: ArrayLike | None = None,
        vertical: Mapping[str, str] | None = None,
        dimension: str = "cell",
        radius: float = files.EARTH_RADIUS_M,
    ) -> None:
        self._set_up(Layout(_checked_places(latitude, longitude)), dimension, radius)
        self._set_levels(levels, vertical)

    @classmethod
    def read(cls, *sources: Any) -> Self:
        """The mesh in MPAS's, ICON's or UGRID's layout, from files or Datasets, or from an export.

        The centres, the levels and the edges each come from the first source that has them.
        """
        found = files.read(sources)
        levels, is_by_column = found.levels, found.heights is not None
        mesh = cls(
            *found.degrees.T,
            levels=found.heights if is_by_column else levels and levels.values,
            vertical=None if is_by_column or not levels else levels.vertical,
            dimension="cell" if found.dimension in _TAKEN else found.dimension,
            radius=found.radius,
        )
        mesh._edges, mesh._marks = found.edges, found.marks
        if levels and not is_by_column:
            mesh._upwards = levels.upwards
        elif levels and levels.has_coordinate and len(levels.values) == mesh.shape[0]:
            is_own = (levels.vertical or {}).get("standard_name") == "model_level_number"
            if not (is_own and levels.values[0] == 0):
                mesh._alias = [levels.values.tolist(), levels.vertical or file_levels.ALTITUDE]
        return mesh

    @classmethod
    def _stored(cls, layout: Layout, coordinates: Mapping[str, Any], heights: Any) -> Self:
        """The mesh of a simulation whose metadata has these coordinates."""
        mesh, stated = cls.__new__(cls), coordinates[METADATA_KEY]["attributes"]
        mesh._set_up(layout, stated["dimension"], stated["radius"])
        if heights is not None or "z" not in coordinates:
            mesh._set_levels(heights, None)
        else:
            z = coordinates["z"]
            mesh._set_levels(z["values"], file_levels.vertical_of(z["attributes"]))
        mesh._adopt(stated)
        return mesh

    def _set_up(self, layout: Layout, dimension: str, radius: float) -> None:
        if not isinstance(dimension, str) or dimension in _TAKEN:
            raise InvalidError(f"The dimension of a mesh's cells cannot be called {dimension!r}.")
        if not 0 < radius < np.inf:
            raise InvalidError(f"A mesh's `radius` is that of its sphere in metres, not {radius}.")
        self._layout, self.dimension, self.radius = layout, dimension, float(radius)
        #: What its files said of its edges, which a simulation does not keep, and of its identity.
        self._edges: Edges | None = None
        self._marks: dict[str, str] = {}
        #: Whether a row is kept in its nearest cell's slot. In a simulation of storage format 11,
        #: and in its forks, the stored rows and models have it at its triangle's nearest corner.
        self._at_nearest = True
        #: What a simulation has of all that, which never changes.
        self._kept: dict[str, Any] | None = None

    def _adopt(self, stated: Mapping[str, Any]) -> None:
        """Takes what a simulation keeps of its mesh, besides where the cells are."""
        self._at_nearest = stated.get("rows") == "nearest"
        self._marks = json.loads(stated.get("marks", "{}")) | self._marks
        self._alias = json.loads(stated.get("alias", "null")) or self._alias
        self._upwards = stated.get("upwards") or self._upwards
        self._kept = {key: stated[key] for key in _KEPT if key in stated}

    def _copy(self) -> Self:
        changed = copy.copy(self)
        for cached in "_grid", "_heights_digest", "_level_shift", "_patches":
            vars(changed).pop(cached, None)
        return changed

    def _set_levels(self, levels: ArrayLike | None, vertical: Mapping[str, str] | None) -> None:
        #: Each cell's height in metres by level and cell, if that varies by column.
        self.heights: NDArray[np.float64] | None = None
        #: The coordinate of each level, if all columns have the same.
        self.levels: tuple[float, ...] | None = None
        #: Which way is up by its files, and their coordinate if z only counts the levels.
        self._upwards, self._alias = 0, []
        self.vertical = dict(vertical) if vertical and levels is not None else None
        if np.ndim(levels) == 2:  # type: ignore[arg-type]
            if vertical:
                raise InvalidError("`levels` that vary by cell are heights. Leave out `vertical`.")
            self.heights = _checked_heights(levels, len(self._layout))
        elif levels is not None:
            self.levels = Grid((np.size(levels), 1, 1), levels=levels, vertical=vertical).levels
        z = self.levels or self.heights
        #: The number of levels if there are any, and of cells.
        self.shape = (*(() if z is None else [len(z)]), len(self._layout))

    @property
    def latitude(self) -> NDArray[np.float64]:
        """Each centre's latitude in degrees."""
        return self._layout.degrees[:, 0]

    @property
    def longitude(self) -> NDArray[np.float64]:
        """Each centre's longitude in degrees, from -180 to 180."""
        return self._layout.degrees[:, 1]

    def with_levels(
        self, levels: ArrayLike | None, vertical: Mapping[str, str] | None = None
    ) -> Self:
        """The same cells with other levels, or with none."""
        changed = self._copy()
        changed._set_levels(levels, vertical)
        changed._kept = None
        return changed

    def contains(self, latitude: ArrayLike, longitude: ArrayLike) -> NDArray[np.bool_]:
        """Which of these places lie between the mesh's centres, and so can be observed."""
        return rows.Located.on(self, latitude, longitude).is_inside

    def to_ugrid(self) -> "xr.Dataset":
        """The cells as polygons, in UGRID's layout. Each has the places nearest to its centre."""
        from stratus.mesh import ugrid

        return ugrid.topology(self._layout, self.dimension)

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Mesh) and self._places() == other._places()

    def __hash__(self) -> int:
        return hash(self._layout.digest)

    def __repr__(self) -> str:
        finest, coarsest = (it * self.radius / 1000 for it in self._layout.spacings)
        parts = [f"{self.shape[-1]:,} along {self.dimension}", f"{finest:.3g} to {coarsest:.3g} km"]
        if self.heights is not None:
            parts.append(f"{self.shape[0]} levels by column")
        elif self.levels:
            parts.append(f"levels={np.array2string(np.array(self.levels), threshold=6)}")
        return f"<Mesh: {', '.join(parts)}>"

    @cached_property
    def _grid(self) -> "SlotGrid":
        return SlotGrid(self)

    @cached_property
    def _heights_digest(self) -> str:
        return "" if self.heights is None else sphere.digest_of(self.heights.T)

    @cached_property
    def _level_shift(self) -> int:
        """The most levels by which one height differs between a row's column and its corners."""
        if self.heights is None:
            return 0
        is_rising = self.heights[-1, 0] > self.heights[0, 0]
        rising = np.ascontiguousarray(self.heights.T[:, :: 1 if is_rising else -1], "f4")
        return self._layout.centres.level_shift(rising, len(self.heights), self._at_nearest)

    @cached_property
    def _patches(self) -> Patches:
        return Patches.of(self._layout, self.heights)

    @property
    def _cells(self) -> Cells:
        """What files and Datasets on this mesh must agree with."""
        return Cells(self._layout.degrees, self._marks, self._layout.spacings[0], self.heights)

    @property
    def _vertical(self) -> Vertical | None:
        """The same for their levels."""
        if len(self.shape) == 1:
            return None
        found = Vertical.of_grid(self._grid)
        if (heights := self.heights) is not None:
            found = found.by_column(lambda: heights[:, 0])
            alias = Vertical.of_values(*self._alias) if self._alias else None
            return replace(found, alias=alias, takes_any_numbers=not alias)
        if not (self.vertical and self.levels):
            return found
        rising = 1 if self.levels[-1] > self.levels[0] else -1
        stated = {UPWARDS_KEY: self._upwards * rising} if self._upwards else {}
        # A simulation of storage format 11 has counted its files' numbers from 0.
        is_renumbered = not self._at_nearest and self.vertical == file_levels.LEVEL_NUMBERS
        return replace(found, meaning=self.vertical | stated, takes_any_numbers=is_renumbered)

    def _z(self) -> tuple[list[float], dict[str, str]]:
        """The values and the attributes of the coordinate `z`."""
        if self.levels:
            return list(self.levels), self.vertical or file_levels.ALTITUDE
        return np.arange(float(self.shape[0])).tolist(), _LEVEL_NUMBER

    def _as_in(self, description: Mapping[str, Any]) -> Self | None:
        """This mesh as a simulation keeps it, if that has the same cells in the same slots."""
        own, stored = self._places(), description["metadata"]["coordinates"]
        if own.keys() != stored.keys() or not all(
            it["values"] == stored[name]["values"]
            and it["attributes"].items() <= stored[name]["attributes"].items()
            for name, it in own.items()
        ):
            return None
        if "z" in own and own["z"]["attributes"] != stored["z"]["attributes"]:
            return None
        adopted, stated = self._copy(), stored[METADATA_KEY]["attributes"]
        adopted._adopt(stated)
        return (
            adopted
            if json.loads(stated.get("marks", "{}")).items() <= adopted._marks.items()
            else None
        )

    def _anew(self) -> Self:
        """This mesh for a new simulation, though it may have come from an old one."""
        if self._kept is None and self._at_nearest:
            return self
        renewed = self._copy()
        renewed._at_nearest, renewed._kept = True, None
        return renewed

    def _metadata(self) -> dict[str, Any]:
        """The coordinates that are stored with a simulation. Its hidden fields have the rest."""
        coordinates, vertical = self._places(), self._vertical
        own = {
            "rows": self._at_nearest and "nearest",
            "marks": self._marks and json.dumps(self._marks, sort_keys=True),
            "alias": self._alias and json.dumps(self._alias),
            "upwards": vertical and vertical.upwards,
        }
        kept = {key: it for key, it in own.items() if it} if self._kept is None else self._kept
        coordinates[METADATA_KEY]["attributes"] |= kept
        return coordinates

    def _places(self) -> dict[str, Any]:
        """Those of them that say where the cells are."""
        attributes = {
            "cells": self.shape[-1],
            "dimension": self.dimension,
            "radius": self.radius,
            "up": list(self._layout.up),
            "places": self._layout.places_digest,
            "layout": self._layout.digest,
            "heights": self._heights_digest,
        }
        coordinates = {METADATA_KEY: {"dimensions": [], "values": [0], "attributes": attributes}}
        if len(self.shape) == 2:
            values, meaning = self._z()
            attributes = {"axis": "Z", **meaning}
            coordinates["z"] = {"dimensions": ["z"], "values": values, "attributes": attributes}
        return coordinates


class SlotGrid(Grid):
    """The regular grid that holds a mesh's columns. Its y and x say nothing of where they are."""

    def __init__(self, mesh: Mesh) -> None:
        shape = (*mesh.shape[:-1], *mesh._layout.shape)
        super().__init__(shape, projection="EPSG:4326", levels=mesh.levels, vertical=mesh.vertical)
        self.mesh = mesh

    def replace(self, **changes: Any) -> Self:
        """This grid, if nothing would change."""
        if changes.keys() != {"periodic"} or np.any(changes["periodic"]):
            raise InvalidError("A mesh has no periodic axes. A global one is closed by itself.")
        return self

    def cells(
        self, latitude: ArrayLike, longitude: ArrayLike, height: ArrayLike | None = None
    ) -> dict[str, NDArray[np.float64]]:
        """The slot that holds a row at each place, and its z."""
        columns = rows.columns(self.mesh, latitude, longitude, height)
        return {axis: columns[axis] for axis in self.axes}

    def contains(
        self, cells: Mapping[str, ArrayLike], outside: int | Sequence[int] = 0
    ) -> NDArray[np.bool_]:
        """No place beyond a mesh's outline can be observed, so `outside` counts only along z."""
        return super().contains(cells, [self._each("outside", outside)[0], 0, 0][-len(self.axes) :])

    def to_metadata(self) -> dict[str, Any]:
        return self.mesh._metadata()

    def __eq__(self, other: object) -> bool:
        return isinstance(other, SlotGrid) and self.mesh == other.mesh

    def __hash__(self) -> int:
        return hash(self.mesh)

    def __repr__(self) -> str:
        return repr(self.mesh)


def mesh_of(grid: Any) -> Mesh | None:
    """The mesh that this is, or that it holds."""
    mesh = grid.mesh if isinstance(grid, SlotGrid) else grid
    return mesh if isinstance(mesh, Mesh) else None


def as_grid(grid: Any) -> Any:
    """A mesh's grid of slots. Anything else is returned as it is."""
    return grid._grid if isinstance(grid, Mesh) else grid


def stated_mesh(description: Mapping[str, Any]) -> dict[str, Any] | None:
    """What a simulation's metadata says of its mesh, if it has one."""
    return description["metadata"].get("coordinates", {}).get(METADATA_KEY, {}).get("attributes")


def _checked_places(latitude: ArrayLike, longitude: ArrayLike) -> np.ndarray:
    north, east = (
        in_units("latitude", latitude, "degrees"),
        in_units("longitude", longitude, "degrees"),
    )
    if north.ndim != 1 or north.shape != east.shape or len(north) < 3:
        raise InvalidError(
            "A mesh needs a latitude and a longitude for each of three cells or more, but they "
            f"have the shapes {north.shape} and {east.shape}."
        )
    # In float32, the radians of a pole are just beyond it.
    if not (is_good := (abs(north) <= 90.0001) & (abs(east) <= rows.MAX_LONGITUDE)).all():
        cell = is_good.argmin()
        raise InvalidError(f"Cell {cell} of the mesh lies at {north[cell]} N, {east[cell]} E.")
    return sphere.rounded(north.clip(-90, 90), east)


def _checked_heights(levels: Any, cells: int) -> np.ndarray:
    """The heights by level and cell. In memory, each column's are together."""
    heights = np.array(in_units("levels", levels, "m").T, order="C").T
    if heights.shape[1] != cells or len(heights) < 2:
        raise InvalidError(
            f"`levels` has the shape {heights.shape}, but needs a row for each of two levels or "
            f"more, and a column for each of the {cells} cells."
        )
    is_good, beyond = (
        np.isfinite(heights),
        np.greater if heights[-1, 0] > heights[0, 0] else np.less,
    )
    is_good[1:] &= beyond(heights[1:], heights[:-1])
    if not is_good.all():
        level, cell = np.argwhere(~is_good)[0]
        raise InvalidError(
            f"`levels` must only rise or only fall, but level {level} of cell {cell} is "
            f"{heights[level, cell]}."
        )
    heights.flags.writeable = False
    return heights
