"""One file in WRF's layout: its fields at the cells' centres, and its grid."""

import contextlib
import itertools
from collections.abc import Collection, Iterator
from pathlib import Path
from typing import Any, Self

import numpy as np

from stratus.errors import InvalidError
from stratus.grid import Grid
from stratus.netcdf import open_netcdf

DIMENSIONS = ("bottom_top", "south_north", "west_east")
#: The global attributes that place a grid.
PLACEMENT = ("MAP_PROJ", "TRUELAT1", "TRUELAT2", "STAND_LON", "CEN_LAT", "CEN_LON", "DX", "DY")
GRAVITY, EARTH_RADIUS_M = 9.81, 6_370_000
#: How far the file's own latitudes and longitudes may be from its projection's, in cells.
MAX_MISPLACEMENT = 0.1


class Member:
    """An open file."""

    def __init__(self, file: Any) -> None:
        self.file = file
        file.set_always_mask(False)
        if not {*DIMENSIONS[1:]} <= file.dimensions.keys():
            raise ValueError(
                f"it lacks WRF's dimensions {DIMENSIONS[1:]}. Join other files with `xarray.concat`"
            )
        if (times := len(file.dimensions.get("Time", [0]))) != 1:
            raise ValueError(f"it has {times} times, and must have one")
        self.sizes = {
            name: len(file.dimensions[name]) for name in DIMENSIONS if name in file.dimensions
        }

    @classmethod
    def open(cls, path: Path, mode: str) -> Self:
        """Opens and checks a file, which the caller closes."""
        with contextlib.ExitStack() as on_error:
            file = on_error.enter_context(open_netcdf(path, mode))
            # The library would read zeros beyond the end of a classic file.
            stored = (it.size * it.dtype.itemsize for it in file.variables.values())
            if file.disk_format == "NETCDF3" and sum(stored) > path.stat().st_size:
                raise ValueError("it is cut short")
            member = cls(file)
            on_error.pop_all()
        return member

    def identity(self) -> dict[str, Any]:
        """What all the members of an ensemble must share."""
        shared = self.sizes | {
            name: np.asarray(getattr(self.file, name, None)).tolist() for name in PLACEMENT
        }
        times = self.file.variables.get("Times")
        return shared | {"Times": times and np.asarray(times[0]).astype("S").tobytes().decode()}

    def stored(self, name: str) -> tuple[np.ndarray, list[int]]:
        """A variable's values with NaN where they are missing, and its staggered axes."""
        if name not in self.file.variables:
            raise ValueError(f"it has no variable {name}")
        variable = self.file[name]
        own = [dimension for dimension in variable.dimensions if dimension != "Time"]
        if tuple(it.removesuffix("_stag") for it in own) not in (DIMENSIONS, DIMENSIONS[1:]):
            raise ValueError(
                f"{name} has the dimensions {variable.dimensions}, which are not the grid's"
            )
        values = variable[...]
        values = values.astype("f8").filled(np.nan) if np.ma.is_masked(values) else values
        shape = [self.sizes[it.removesuffix("_stag")] + it.endswith("_stag") for it in own]
        if list(values.shape[-len(own) :]) != shape:
            raise ValueError(f"{name} has the shape {values.shape}, and not {tuple(shape)}")
        return values.reshape(shape), [axis for axis, it in enumerate(own) if it.endswith("_stag")]

    def centred(self, name: str) -> np.ndarray:
        """A variable at the cells' centres."""
        return midpoints(*self.stored(name))

    def grid(self) -> Grid | None:
        """Where the cells are, if the file says."""
        shape, heights = tuple(self.sizes.values()), None
        if {"PH", "PHB"} <= self.file.variables.keys():
            heights = (self.centred("PH") + self.centred("PHB")) / GRAVITY
        if not hasattr(self.file, "DX"):
            return None if heights is None else Grid(shape, levels=heights)
        spacing = (1.0, float(self.file.DY), float(self.file.DX))[-len(shape) :]
        vertical = {"long_name": "level", "units": "1"} if heights is None else None
        grid = Grid(
            shape, spacing=spacing, projection=self._projection(), levels=heights, vertical=vertical
        )
        return grid if grid.crs is None else self._placed(grid)

    def _projection(self) -> str | None:
        if not (number := int(getattr(self.file, "MAP_PROJ", 0))):
            return None
        first, second, meridian = (float(getattr(self.file, it)) for it in PLACEMENT[1:4])
        projections = {
            1: f"lcc +lat_1={first} +lat_2={second if abs(second) <= 90 else first} +lat_0={first}",
            2: f"stere +lat_0={np.copysign(90, first)} +lat_ts={first}",
            3: f"merc +lat_ts={first}",
        }
        if number not in projections:
            raise ValueError(f"its MAP_PROJ is {number}, and only 0 to 3 are known. Give `grid=`")
        meridian = float(self.file.CEN_LON) if number == 3 else meridian
        return f"+proj={projections[number]} +lon_0={meridian} +R={EARTH_RADIUS_M}"

    def shifts(self, grid: Grid) -> np.ndarray:
        """How far along y and x some of the file's cells lie from the grid's own, in cells."""
        shape = [self.sizes[name] for name in DIMENSIONS[1:]]
        suffix = next((it for it in ("", "_M") if f"XLAT{it}" in self.file.variables), None)
        if suffix is None:
            places, cells = (self.file.CEN_LAT, self.file.CEN_LON), np.subtract(shape, 1) / 2
        else:
            # A moving nest leaves its attributes behind.
            cells = np.array(np.meshgrid(*([0, n // 2, n - 1] for n in shape)))
            places = tuple(self.centred(it + suffix)[tuple(cells)] for it in ("XLAT", "XLONG"))
        found = grid.horizontal_cells(*places)
        return (np.array([found["y"], found["x"]]) - cells).reshape(2, -1)

    def _placed(self, grid: Grid) -> Grid:
        """Moves a grid from its projection's origin to the file's cells."""
        shifts = self.shifts(grid)
        if not np.ptp(shifts, axis=1).max() < MAX_MISPLACEMENT:
            raise ValueError(
                "its XLAT and XLONG do not follow from its projection and DX. Give `grid=`"
            )
        origin = (0, *shifts.mean(axis=1) * grid.mean_spacing[-2:])
        return grid.replace(origin=origin[-len(grid.shape) :])


def midpoints(values: np.ndarray, axes: list[int]) -> np.ndarray:
    """The means of neighbouring values along each of these axes."""
    for axis in axes:
        along = np.moveaxis(values, axis, 0)
        values = np.moveaxis((along[1:] + along[:-1]) / 2, 0, axis)
    return values


def unstaggered(dataset: Any, names: Collection[str]) -> Any:
    """A Dataset in which each of these variables lies at the centres, if another of them does."""
    import xarray as xr

    fields = [dataset[name] for name in names if name in dataset.data_vars]
    centres = {dimension for field in fields for dimension in field.dims}
    for field, centre in itertools.product(fields, centres.intersection(DIMENSIONS)):
        if (faces := f"{centre}_stag") in field.dims:
            values = xr.decode_cf(dataset[[field.name]], decode_times=False)[field.name].variable
            mean = (values[{faces: slice(1, None)}] + values[{faces: slice(-1)}]) / 2
            dimensions = [centre if it == faces else it for it in mean.dims]
            dataset = dataset.assign({field.name: (dimensions, mean.data, values.attrs)})
    return dataset


@contextlib.contextmanager
def labelled(label: str) -> Iterator[None]:
    """Any error about a file begins with `label`."""
    try:
        yield
    except (AttributeError, OSError, RuntimeError, ValueError) as error:
        raise InvalidError(f"{label}: {str(error).rstrip('.')}.") from error


@contextlib.contextmanager
def opened(path: Path, label: str) -> Iterator[Member]:
    """A file for reading. Any error begins with `label`."""
    with labelled(label), (member := Member.open(path, "r")).file:
        yield member
