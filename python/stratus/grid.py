"""Where a grid's cells are in the world. The engine itself counts only in cells."""

from collections.abc import Mapping, Sequence
from functools import cached_property
from typing import TYPE_CHECKING, Any, Self

import numpy as np
from numpy.typing import ArrayLike, NDArray

from stratus.errors import InvalidError

if TYPE_CHECKING:
    import pyproj

AXES = ("z", "y", "x")

_PROJECTED = {
    "z": {"standard_name": "altitude", "units": "m", "positive": "up"},
    "y": {"standard_name": "projection_y_coordinate", "units": "m"},
    "x": {"standard_name": "projection_x_coordinate", "units": "m"},
}
_GEOGRAPHIC = _PROJECTED | {
    "y": {"standard_name": "latitude", "units": "degrees_north"},
    "x": {"standard_name": "longitude", "units": "degrees_east"},
}


class Grid:
    """A regular grid of 1 to 3 dimensions: (x), (y, x) or (z, y, x).

    Args:
        shape: The number of cells along each axis.
        origin: The coordinates of the first cell's centre.
        spacing: The distance between cells.
        projection: Anything that `pyproj.CRS` takes. Then y and x are in its units, z is in
            metres above sea level, and observations may come by latitude, longitude and height.
        periodic: Which axes wrap round.

    `origin`, `spacing` and `periodic` take one value for each axis, or one for all.
    """

    def __init__(
        self,
        shape: Sequence[int],
        *,
        origin: float | Sequence[float] = 0.0,
        spacing: float | Sequence[float] = 1.0,
        projection: Any = None,
        periodic: bool | Sequence[bool] = False,
    ) -> None:
        if np.ndim(shape) != 1 or not 1 <= len(shape) <= 3 or min(shape) < 1:
            raise InvalidError(f"A grid has 1 to 3 axes of at least one cell, not {shape}.")
        self.shape = tuple(int(cells) for cells in shape)
        if self.shape != tuple(shape):
            raise InvalidError(f"A grid's shape counts whole cells, unlike {shape}.")
        self.axes = AXES[-len(shape) :]
        self.origin = tuple(map(float, self._each("origin", origin)))
        self.spacing = tuple(map(float, self._each("spacing", spacing)))
        self.periodic = tuple(map(bool, self._each("periodic", periodic)))
        if not all(self.spacing) or not np.isfinite([*self.origin, *self.spacing]).all():
            raise InvalidError("A grid's origin and spacing must be finite, and spacing not 0.")
        if projection is not None and len(shape) == 1:
            raise InvalidError("A projection needs a grid with both y and x.")
        self.crs: pyproj.CRS | None = None if projection is None else _crs(projection)

    @classmethod
    def around(
        cls,
        latitude: float,
        longitude: float,
        *,
        shape: Sequence[int],
        spacing: float | Sequence[float],
        bottom: float = 0.0,
    ) -> Self:
        """An azimuthal equidistant grid centred on a place, with its lowest level at `bottom`."""
        if not abs(latitude) <= 90:
            raise InvalidError(f"{latitude} is no latitude. The latitude comes first.")
        plain = cls(shape, spacing=spacing)
        origin = [
            bottom if axis == "z" else -(cells - 1) * step / 2
            for axis, cells, step in zip(plain.axes, plain.shape, plain.spacing, strict=True)
        ]
        projection = f"+proj=aeqd +lat_0={float(latitude)} +lon_0={float(longitude)} +datum=WGS84"
        return cls(shape, origin=origin, spacing=spacing, projection=projection)

    def coordinates(self) -> dict[str, NDArray[np.float64]]:
        """The cells' centres along each axis."""
        return {
            axis: self.origin[at] + self.spacing[at] * np.arange(self.shape[at])
            for at, axis in enumerate(self.axes)
        }

    def cells(
        self, latitude: ArrayLike, longitude: ArrayLike, height: ArrayLike | None = None
    ) -> dict[str, NDArray[np.float64]]:
        """Places as the columns z, y and x, in cells. They may lie off the grid."""
        if height is None and "z" in self.axes:
            raise InvalidError("A grid of three dimensions needs each observation's height.")
        x, y = self._projector.transform(np.asarray(longitude, "f8"), np.asarray(latitude, "f8"))
        if self.crs is not None and self.crs.is_geographic:
            # Longitudes from -180 and from 0 name the same places.
            x = self.origin[-1] + np.copysign(
                (np.sign(self.spacing[-1]) * (x - self.origin[-1])) % 360, self.spacing[-1]
            )
        world = {"z": height, "y": y, "x": x}
        return {
            axis: (np.asarray(world[axis], "f8") - origin) / step
            for axis, origin, step in zip(self.axes, self.origin, self.spacing, strict=True)
        }

    def contains(self, cells: Mapping[str, ArrayLike]) -> NDArray[np.bool_]:
        """Which of these positions, in cells, a simulation would accept."""
        inside = np.asarray(True)
        for axis, length, wraps in zip(self.axes, self.shape, self.periodic, strict=True):
            at = np.asarray(cells[axis])
            inside = inside & (at >= 0) & (at <= (length if wraps else length - 1))
        return inside

    def latitude_longitude(self) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
        """The place of every column of cells, as two (y, x) arrays."""
        centres = self.coordinates()
        x, y = np.meshgrid(centres["x"], centres["y"])
        longitude, latitude = self._projector.transform(x, y, direction="INVERSE")
        return latitude, longitude

    def to_metadata(self) -> dict[str, Any]:
        """CF coordinates, in the form that a simulation keeps and its Zarr stores show."""
        coordinates: dict[str, Any] = {}
        for at, (axis, values) in enumerate(self.coordinates().items()):
            attributes = {"axis": axis.upper(), "spacing": self.spacing[at], **self._meaning(axis)}
            coordinates[axis] = {
                "dimensions": [axis],
                "values": values.tolist(),
                "attributes": attributes,
            }
        if self.crs is not None:
            coordinates["crs"] = {"dimensions": [], "values": [0], "attributes": self.crs.to_cf()}
        return coordinates

    @classmethod
    def from_metadata(
        cls, shape: Sequence[int], periodic: Sequence[bool], coordinates: Mapping[str, Any]
    ) -> Self:
        """The inverse of `to_metadata`. Axes that were not described count in cells."""
        axes = [coordinates.get(axis, {}) for axis in AXES[-len(shape) :]]
        return cls(
            shape,
            origin=[axis.get("values", [0])[0] for axis in axes],
            spacing=[axis.get("attributes", {}).get("spacing", 1) for axis in axes],
            projection=coordinates.get("crs", {}).get("attributes", {}).get("crs_wkt"),
            periodic=periodic,
        )

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Grid) and self._identity() == other._identity()

    def __hash__(self) -> int:
        return hash(self.shape)

    def __repr__(self) -> str:
        parts = [f"{self.shape}", f"origin={self.origin}", f"spacing={self.spacing}"]
        if self.crs is not None:
            operation = self.crs.coordinate_operation
            parts.append(f"projection=<{operation.method_name if operation else self.crs.name}>")
        if any(self.periodic):
            parts.append(f"periodic={self.periodic}")
        return f"Grid({', '.join(parts)})"

    def _identity(self) -> tuple[Any, ...]:
        return self.shape, self.origin, self.spacing, self.periodic, self.crs

    def _each(self, name: str, value: Any) -> Sequence[Any]:
        if np.ndim(value) == 0:
            return [value] * len(self.axes)
        if len(value) != len(self.axes):
            raise InvalidError(f"Give `{name}` once, or for each of {', '.join(self.axes)}.")
        return value

    def _meaning(self, axis: str) -> dict[str, str]:
        if self.crs is None:
            return {}
        if self.crs.is_geographic or axis == "z":
            return _GEOGRAPHIC[axis]
        metres = self.crs.axis_info[0].unit_conversion_factor
        return _PROJECTED[axis] | {"units": "m" if metres == 1 else f"{metres} m"}

    @cached_property
    def _projector(self) -> "pyproj.Transformer":
        import pyproj

        if self.crs is None:
            raise InvalidError(
                "This grid has no projection, so it knows no latitudes or longitudes. "
                "Make it with `Grid.around(...)` or `Grid(..., projection=...)`."
            )
        return pyproj.Transformer.from_crs("EPSG:4326", self.crs, always_xy=True)


def _crs(projection: Any) -> "pyproj.CRS":
    import pyproj

    try:
        return pyproj.CRS(projection)
    except pyproj.exceptions.CRSError as error:
        raise InvalidError(f"pyproj does not know this projection: {error}") from error
