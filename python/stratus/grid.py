"""The geographic position of a grid's cells. The engine itself uses only cell indices."""

import hashlib
from collections.abc import Mapping, Sequence
from typing import TYPE_CHECKING, Any, Self

import numpy as np
from numpy.typing import ArrayLike, NDArray

from stratus.cached import cached_property
from stratus.errors import InvalidError
from stratus.levels import level_of
from stratus.units import in_units, split_units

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

_ROTATED = _PROJECTED | {
    "y": {"standard_name": "grid_latitude", "units": "degrees"},
    "x": {"standard_name": "grid_longitude", "units": "degrees"},
}
#: The z of a grid whose heights vary by column. A simulation keeps those in its field `height`.
_LEVEL_NUMBER = {"standard_name": "model_level_number", "units": "1"}
_HEIGHTS_DIGEST = "stratus_heights"
#: How far a coordinate may be from a cell's centre, in cells. Files often hold them as float32.
TOLERANCE = 0.01
#: A longitude beyond this is a code for a missing value, such as -999.
_MAX_LONGITUDE = 720


class Spacing(tuple[Any, ...]):
    """The distance between cells along each axis, with each axis's units if they are known."""

    units: tuple[str | None, ...] = ()


class Grid:
    """A grid of 1 to 3 dimensions: (x), (y, x) or (z, y, x). Only its levels may be uneven.

    Args:
        shape: The number of cells along each axis.
        origin: The coordinates of the first cell's centre.
        spacing: The distance between cells.
        projection: Anything that `pyproj.CRS` takes. Then y and x are in its units, z is in
            metres above sea level, and observations may come by latitude, longitude and height.
        periodic: Which axes wrap round.
        vertical: With a projection or levels, the CF attributes of a z that is no height, as in
            `{"units": "hPa"}`. Observations then give `level` in those units, or `z` in cells.
        levels: The coordinate of each level, rising or falling, in place of the origin and spacing
            of z. An observation's `height` or `level` is interpolated linearly between them.
            An array of the grid's shape gives each cell's own height, as over terrain.
        units: Without a projection, the units of some axes, as in `{"y": "km", "x": "km"}`.

    `origin`, `spacing` and `periodic` take one value for each axis, or one for all. With
    `levels`, `origin` and `spacing` may leave out z.
    """

    def __init__(
        self,
        shape: Sequence[int],
        *,
        origin: float | Sequence[float] = 0.0,
        spacing: float | Sequence[float] = 1.0,
        projection: Any = None,
        periodic: bool | Sequence[bool] = False,
        vertical: Mapping[str, str] | None = None,
        levels: ArrayLike | None = None,
        units: Mapping[str, str | None] | None = None,
    ) -> None:
        if np.ndim(shape) != 1 or not 1 <= len(shape) <= 3 or min(shape) < 1:
            raise InvalidError(f"A grid has 1 to 3 axes of at least one cell, not {shape}.")
        self.shape = tuple(int(cells) for cells in shape)
        if self.shape != tuple(shape):
            raise InvalidError(f"A grid's shape counts whole cells, unlike {shape}.")
        self.axes = AXES[-len(shape) :]
        self._stated_units = {axis: str(it) for axis, it in (units or {}).items() if it}
        z_units = vertical.get("units") if vertical else "m"
        #: Each cell's height in metres, if that varies by column. Then z counts levels.
        self.heights = None
        if levels is not None and np.ndim(levels) == 3:
            if vertical:
                raise InvalidError(
                    "`levels` that vary by column are heights. Leave out `vertical`."
                )
            self.heights, levels = _checked_heights(levels, self.shape), None
        #: The coordinate of each level, or `None` if the origin and spacing give them.
        self.levels = None if levels is None else _checked_levels(levels, self.shape, z_units)
        z = self.levels if self.heights is None else (0.0, 1.0)
        self.origin = self._with_z("origin", origin, z and z[0])
        self.mean_spacing = self._with_z("spacing", spacing, z and _mean_step(z))
        if not all(wraps in (False, True) for wraps in self._each("periodic", periodic)):
            raise InvalidError(f"`periodic` is True or False for each axis, not {periodic!r}.")
        self.periodic = tuple(map(bool, self._each("periodic", periodic)))
        if not all(self.mean_spacing) or not np.isfinite([*self.origin, *self.mean_spacing]).all():
            raise InvalidError("A grid's origin and spacing must be finite, and spacing not 0.")
        if z and self.periodic[0]:
            raise InvalidError("An axis with `levels` cannot be periodic.")
        if projection is not None and len(shape) == 1:
            raise InvalidError("A projection needs a grid with both y and x.")
        self.crs: pyproj.CRS | None = None if projection is None else _crs(projection)
        is_placed = self.crs or self.levels or _HEIGHTS_DIGEST in (vertical or ())
        has_vertical = is_placed and len(shape) == 3
        self.vertical = dict(vertical) if vertical and has_vertical else None
        #: Each axis's units, if they are known.
        self.units = {axis: self._meaning(axis).get("units") for axis in self.axes}
        stated = self._stated_units.get("z") or (vertical or {}).get("units")
        #: The units of z, also if they were given in a way that a simulation does not keep.
        self._z_units = self.units.get("z") or (stated if "z" in self.axes else None)

    @property
    def spacing(self) -> Spacing:
        """The distance between cells along each axis. For uneven levels, z has each of the gaps."""
        first, gaps = self.mean_spacing[0], np.diff(self.levels or ())
        is_even = np.allclose(gaps, first, rtol=1e-9, atol=0)
        spacing = Spacing((first if is_even else tuple(gaps.tolist()), *self.mean_spacing[1:]))
        spacing.units = tuple(self.units.values())
        return spacing

    @classmethod
    def around(
        cls,
        latitude: float,
        longitude: float,
        *,
        shape: Sequence[int],
        spacing: float | Sequence[float],
        bottom: float = 0.0,
        levels: ArrayLike | None = None,
    ) -> Self:
        """An azimuthal equidistant grid centred on a place, with its lowest level at `bottom`."""
        latitude = float(in_units("latitude", latitude, "degrees"))
        longitude = float(in_units("longitude", longitude, "degrees"))
        if not abs(latitude) <= 90:
            raise InvalidError(f"{latitude} is no latitude. The latitude comes first.")
        plain = cls(shape, spacing=spacing, levels=levels)
        origin = [
            bottom if axis == "z" else -(cells - 1) * step / 2
            for axis, cells, step in zip(plain.axes, plain.shape, plain.mean_spacing, strict=True)
        ]
        projection = f"+proj=aeqd +lat_0={latitude} +lon_0={longitude} +datum=WGS84"
        return cls(shape, origin=origin, spacing=spacing, projection=projection, levels=levels)

    @classmethod
    def geographic(
        cls,
        latitudes: ArrayLike,
        longitudes: ArrayLike,
        *,
        levels: ArrayLike | None = None,
        vertical: Mapping[str, str] | None = None,
    ) -> Self:
        """A grid with these evenly spaced cell centres. It wraps round if it circles the Earth."""
        given = {"latitudes": latitudes, "longitudes": longitudes}
        north, east = (_checked_degrees(name, values) for name, values in given.items())
        if abs(north).max() > 90:
            raise InvalidError("A latitude lies from -90 to 90. The latitudes come first.")
        z = () if levels is None else np.shape(np.atleast_1d(levels))[:1]
        wraps = circles_the_earth(len(east), _mean_step(east))
        return cls(
            (*z, len(north), len(east)),
            origin=(north[0], east[0]),
            spacing=(_mean_step(north), _mean_step(east)),
            projection="EPSG:4326",
            periodic=[False] * (len(z) + 1) + [wraps],
            vertical=vertical,
            levels=levels,
        )

    def replace(self, **changes: Any) -> Self:
        """A copy of this grid with the given arguments changed."""
        kept = {key: getattr(self, key) for key in ("origin", "shape", "periodic", "vertical")}
        levels = self.levels if self.heights is None else self.heights
        kept |= {"spacing": self.mean_spacing, "levels": levels, "projection": self.crs}
        kept["units"] = self._stated_units
        return type(self)(**kept | changes)

    def coordinates(self) -> dict[str, NDArray[np.float64]]:
        """The cells' centres along each axis."""
        regular = {
            axis: self.origin[at] + self.mean_spacing[at] * np.arange(self.shape[at])
            for at, axis in enumerate(self.axes)
        }
        return regular | ({"z": np.array(self.levels)} if self.levels else {})

    def cells(
        self, latitude: ArrayLike, longitude: ArrayLike, height: ArrayLike | None = None
    ) -> dict[str, NDArray[np.float64]]:
        """Converts geographic positions to the columns z, y and x, in cells, on or off the grid.

        Plain numbers are degrees, and metres above sea level. A masked value gives NaN.
        """
        if "z" not in self.axes:
            return self.horizontal_cells(latitude, longitude)
        if self.vertical:
            raise InvalidError(
                f"This grid's levels are not heights above sea level, but {self.vertical}. "
                "Give `level`, or `z` in cells."
            )
        if height is None:
            raise InvalidError("A grid of three dimensions needs each observation's height.")
        horizontal = self.horizontal_cells(latitude, longitude)
        return {"z": self.vertical_cells(height, **horizontal)} | horizontal

    def vertical_cells(
        self, level: ArrayLike, y: ArrayLike | None = None, x: ArrayLike | None = None
    ) -> NDArray[np.float64]:
        """Converts heights, or values of another vertical coordinate, to z in cells.

        Heights that vary by column need `y` and `x`, in cells.
        """
        name, units = ("level", self.units["z"]) if self.vertical else ("height", "m")
        given = in_units(name, level, units or split_units(level)[1] or "1")
        if self.heights is not None:
            if y is None or x is None:
                raise InvalidError("This grid's heights vary by column, so give `y` and `x` too.")
            return level_of(self.heights, given, y, x, self.periodic)
        if not self.levels:
            return (given - self.origin[0]) / self.mean_spacing[0]
        sign = np.sign(self.mean_spacing[0])
        given, levels = sign * given, sign * np.array(self.levels)
        # The end layers are extended, so that a position beyond them stays off the grid.
        below = np.clip(np.searchsorted(levels, given, "right") - 1, 0, len(levels) - 2)
        return below + (given - levels[below]) / np.diff(levels)[below]

    def horizontal_cells(
        self, latitude: ArrayLike, longitude: ArrayLike
    ) -> dict[str, NDArray[np.float64]]:
        """Like `cells`, for y and x alone."""
        north = in_units("latitude", latitude, "degrees")
        east = in_units("longitude", longitude, "degrees")
        if north.shape != east.shape:
            raise InvalidError(f"There are {north.size} latitudes, but {east.size} longitudes.")
        x, y = self._projector.transform(np.where(abs(east) <= _MAX_LONGITUDE, east, np.nan), north)
        if self.crs is not None and self.crs.is_geographic:
            # Longitudes from -180 and from 0 name the same places.
            step = self.mean_spacing[-1]
            sign, span = np.sign(step), abs(step) * (self.shape[-1] - 1)
            along = (sign * (x - self.origin[-1])) % 360
            if not self.periodic[-1]:
                # A place off the grid is counted from the nearer edge.
                along = np.where(along > 180 + span / 2, along - 360, along)
            x = self.origin[-1] + sign * along
        return {
            "y": (np.asarray(y) - self.origin[-2]) / self.mean_spacing[-2],
            "x": (np.asarray(x) - self.origin[-1]) / self.mean_spacing[-1],
        }

    def headings(
        self, latitude: Any, longitude: Any, bearing: Any, earth: Any = None
    ) -> NDArray[np.float64]:
        """Compass bearings in degrees, as unit vectors along y and x, which need not point north.

        `earth` is the `pyproj.Geod` on which they are measured. The default is the projection's.
        """
        if self.units["x"] == "degrees_east":
            return np.array([np.cos(np.radians(bearing)), np.sin(np.radians(bearing))])
        earth = earth or self._projector.target_crs.get_geod()  # type: ignore[union-attr]
        east, north, _ = earth.fwd(longitude, latitude, bearing, np.ones_like(bearing))
        here, ahead = self.horizontal_cells(latitude, longitude), self.horizontal_cells(north, east)
        dy, dx = (
            (ahead[a] - here[a]) * step
            for a, step in zip("yx", self.mean_spacing[-2:], strict=True)
        )
        if self.units["x"] == "degrees":
            # Around a rotated pole, too, a degree of x shrinks away from the equator.
            dx *= np.cos(np.radians(self.origin[-2] + here["y"] * self.mean_spacing[-2]))
        return np.array([dy, dx]) / np.hypot(dy, dx)

    def contains(
        self, cells: Mapping[str, ArrayLike], outside: int | Sequence[int] = 0
    ) -> NDArray[np.bool_]:
        """Which of these positions in cells are on the grid, or up to `outside` cells off it."""
        inside, margins = np.asarray(True), self._each("outside", outside)
        for axis, length, wraps, margin in zip(
            self.axes, self.shape, self.periodic, margins, strict=True
        ):
            at, (low, high) = (
                np.asarray(cells[axis]),
                (0, length) if wraps else (-margin, length - 1 + margin),
            )
            inside = inside & (at >= low) & (at <= high)
        return inside

    def latitude_longitude(
        self, rows: Any = slice(None), columns: Any = slice(None)
    ) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
        """The latitude and longitude of all cells, or of chosen rows and columns, as 2-D arrays."""
        centres = self.coordinates()
        x, y = np.meshgrid(centres["x"][columns], centres["y"][rows])
        longitude, latitude = self._projector.transform(x, y, direction="INVERSE")
        return latitude, longitude

    def to_metadata(self) -> dict[str, Any]:
        """The grid as CF coordinates, in the form that is stored with a simulation."""
        coordinates: dict[str, Any] = {}
        for at, (axis, values) in enumerate(self.coordinates().items()):
            attributes = {
                "axis": axis.upper(),
                "spacing": self.mean_spacing[at],
                **self._meaning(axis),
            }
            if axis == "z" and self.levels:
                del attributes["spacing"]
            if axis == "z" and self.heights is not None:
                attributes[_HEIGHTS_DIGEST] = self._heights_digest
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
        """The inverse of `to_metadata`. An axis with no metadata is measured in cells."""
        names = AXES[-len(shape) :]
        attributes = {axis: coordinates.get(axis, {}).get("attributes", {}) for axis in AXES}
        regular = {axis for axis in names if "spacing" in attributes[axis]}
        crs = coordinates.get("crs", {}).get("attributes", {}).get("crs_wkt")
        vertical = {k: v for k, v in attributes["z"].items() if k not in ("axis", "spacing")}
        has_levels = attributes["z"].get("axis") == "Z" and "z" in set(names) - regular
        is_height = ("z" in regular or has_levels) and vertical == (_PROJECTED["z"] if crs else {})
        return cls(
            shape,
            origin=[coordinates[axis]["values"][0] if axis in regular else 0 for axis in names],
            spacing=[attributes[axis].get("spacing", 1) for axis in names],
            projection=crs if {"y", "x"} <= regular else None,
            periodic=periodic,
            vertical=None if is_height else vertical or {"long_name": "level"},
            levels=coordinates["z"]["values"] if has_levels else None,
            units={axis: attributes[axis].get("units") for axis in regular if not crs},
        )

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Grid) and self._identity() == other._identity()

    def __hash__(self) -> int:
        return hash(self.shape)

    def __repr__(self) -> str:
        parts = [f"{self.shape}", f"origin={self.origin}", f"spacing={self.mean_spacing}"]
        if self.crs is not None:
            operation = self.crs.coordinate_operation
            parts.append(f"projection=<{operation.method_name if operation else self.crs.name}>")
        if any(self.periodic):
            parts.append(f"periodic={self.periodic}")
        if self.levels:
            parts.append(f"levels={np.array2string(np.array(self.levels), threshold=6)}")
        if self.heights is not None:
            parts.append(f"levels=<by column, {self.heights.min():g} to {self.heights.max():g} m>")
        if self.vertical:
            parts.append(f"vertical={self.vertical}")
        return f"Grid({', '.join(parts)})"

    def _identity(self) -> tuple[Any, ...]:
        placement = self.origin, self.mean_spacing, self.levels, self.crs, self.vertical
        return self.shape, self.periodic, self._heights_digest, *placement

    @cached_property
    def _heights_digest(self) -> str | None:
        return None if self.heights is None else hashlib.sha256(self.heights.data).hexdigest()[:16]

    def _with_z(self, name: str, value: Any, of_levels: Any) -> tuple[float, ...]:
        """An origin or a spacing for each axis. If there are levels, that of z is `of_levels`."""
        if of_levels is not None and np.iterable(value) and len(parts := tuple(value)) in (2, 3):
            value = (of_levels, *parts[-2:])
        if any(map(np.ndim, given := self._each(name, value))):
            raise InvalidError(f"`{name}` has one number for an axis. Give uneven z as `levels`.")
        each = tuple(map(float, given))
        return (of_levels, *each[1:]) if of_levels is not None else each

    def _each(self, name: str, value: Any) -> Sequence[Any]:
        if isinstance(value, str) or not np.iterable(value):
            return [value] * len(self.axes)
        if len(each := tuple(value)) != len(self.axes):
            raise InvalidError(f"Give `{name}` once, or for each of {', '.join(self.axes)}.")
        return each

    def _meaning(self, axis: str) -> dict[str, str]:
        if axis == "z" and self.vertical:
            return self.vertical
        if axis == "z" and self.heights is not None:
            return _LEVEL_NUMBER
        if self.crs is None:
            is_stated = axis in self._stated_units and not (axis == "z" and self.levels)
            return {"units": self._stated_units[axis]} if is_stated else {}
        if axis == "z":
            return _PROJECTED[axis]
        if self.crs.is_geographic:
            return (_ROTATED if self.crs.is_derived else _GEOGRAPHIC)[axis]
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
        try:
            return pyproj.Transformer.from_crs("EPSG:4326", self.crs, always_xy=True)
        except pyproj.exceptions.ProjError as error:
            raise InvalidError(
                f"This grid's projection is not one of the Earth, in metres: {error}"
            ) from error


def circles_the_earth(count: int, step_degrees: float) -> bool:
    """Whether so many evenly spaced longitudes go exactly once round."""
    return bool(abs(abs(step_degrees) * count - 360) < TOLERANCE * abs(step_degrees))


def grid_of(description: Mapping[str, Any]) -> Grid:
    """The grid in a simulation's description, which lacks any heights by column."""
    coordinates = description["metadata"].get("coordinates", {})
    return Grid.from_metadata(description["shape"], description["periodic"], coordinates)


def for_kernel(grid: Grid) -> dict[str, Any]:
    """The shape and the periodic axes as the kernel takes them, always with three axes."""
    missing = 3 - len(grid.shape)
    return {
        "shape": [1] * missing + list(grid.shape),
        "periodic": [False] * missing + list(grid.periodic),
    }


def heights_digest(coordinates: Mapping[str, Any]) -> str | None:
    """The hash of the heights that a grid's metadata stands for, if they vary by column."""
    return coordinates.get("z", {}).get("attributes", {}).get(_HEIGHTS_DIGEST)


def _checked_heights(levels: ArrayLike, shape: tuple[int, ...]) -> NDArray[np.float32]:
    heights = np.array(in_units("levels", levels, "m"), "f4", order="C")
    if heights.shape != shape or shape[0] < 2:
        raise InvalidError(
            f"`levels` has the shape {heights.shape}, but needs {shape}, and 2 levels or more."
        )
    is_good = np.isfinite(heights)
    is_good[1:] &= np.diff(heights, axis=0) * np.sign(heights[-1, 0, 0] - heights[0, 0, 0]) > 0
    if not is_good.all():
        at = tuple(np.argwhere(~is_good)[0].tolist())
        raise InvalidError(f"`levels` must only rise or only fall, but cell {at} is {heights[at]}.")
    heights.flags.writeable = False
    return heights


def _mean_step(centres: Any) -> float:
    return float(centres[-1] - centres[0]) / (len(centres) - 1)


def _checked_levels(
    levels: ArrayLike, shape: Sequence[int], units: str | None
) -> tuple[float, ...]:
    values = in_units("levels", levels, units or split_units(levels)[1] or "1")
    if len(shape) != 3 or values.shape != (shape[0],) or shape[0] < 2:
        raise InvalidError(
            "`levels` needs one value for each of two or more levels of a (z, y, x) grid. Its "
            f"shape is {values.shape}, and the grid's is {tuple(shape)}."
        )
    is_in_order = np.diff(values) * np.sign(values[1] - values[0]) > 0
    if not (is_good := np.isfinite(values) & np.r_[True, is_in_order]).all():
        at = is_good.argmin()
        raise InvalidError(f"`levels` must only rise or only fall, but level {at} is {values[at]}.")
    return tuple(values.tolist())


def _checked_degrees(name: str, given: ArrayLike) -> NDArray[np.float64]:
    values = in_units(name, given, "degrees")
    if values.ndim == 1 and len(values) > 1:
        values = np.unwrap(values, period=360)
        even = np.linspace(values[0], values[-1], len(values))
        if (abs(values - even) <= TOLERANCE * abs(_mean_step(values))).all():
            return values
    raise InvalidError(f"`{name}` must be two or more evenly spaced values.")


def _crs(projection: Any) -> "pyproj.CRS":
    import pyproj

    try:
        return pyproj.CRS(projection)
    except pyproj.exceptions.CRSError as error:
        raise InvalidError(f"pyproj does not know this projection: {error}") from error
