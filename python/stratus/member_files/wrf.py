"""One file in WRF's layout: its fields at the cells' centres, and its grid."""

import contextlib
import hashlib
import itertools
from collections.abc import Collection, Iterator
from pathlib import Path
from typing import Any, NamedTuple, Self

import numpy as np

from stratus.errors import InvalidError
from stratus.grid import Grid
from stratus.member_files import storing
from stratus.netcdf import LOCK, open_under_lock

DIMENSIONS = ("bottom_top", "south_north", "west_east")
#: The global attributes that place a grid.
PLACEMENT = ("MAP_PROJ", "TRUELAT1", "TRUELAT2", "STAND_LON", "CEN_LAT", "CEN_LON", "DX", "DY")
GRAVITY, EARTH_RADIUS_M = 9.81, 6_370_000
#: How far the file's own latitudes and longitudes may be from its projection's, in cells.
MAX_MISPLACEMENT = 0.1
#: WRF computes them in 32 bits, so they may be this far off however small the cells are.
_ROUNDING_M = 20
#: Beside a staggered variable, the variable with this ending has the analysis that it was given.
ANALYSIS = "_ANALYSIS"
#: The attribute of that record with a hash of the faces. Once they change, it no longer holds.
_FACES = "stratus_faces"


class Variable(NamedTuple):
    """A variable of one member, with NaN where it is missing."""

    name: str
    values: np.ndarray
    staggered: list[int]
    #: The step between the values that it can hold, if they are stored as integers.
    quantum: float
    #: The analysis that its faces stand for, if they have not changed since it was written.
    analysis: np.ndarray | None = None
    #: What files of storage format 9's time have instead: a hash of that analysis and the faces.
    mark: str | None = None

    def centred(self) -> np.ndarray:
        """The values at the cells' centres."""
        return midpoints(self.values, self.staggered) if self.analysis is None else self.analysis


class Places(NamedTuple):
    """The latitudes and longitudes of a few cells, and what the file calls them."""

    names: str
    degrees: np.ndarray
    cells: np.ndarray

    def shifts(self, grid: Grid) -> np.ndarray:
        """How far along y and x they lie from the grid's own, in cells."""
        shifts = np.array([*grid.horizontal_cells(*self.degrees).values()]) - self.cells
        if grid.crs and grid.crs.is_geographic:
            period = 360 / abs(grid.mean_spacing[-1])
            shifts[1] = (shifts[1] + period / 2) % period - period / 2
        return shifts


class Member:
    """An open file. Whoever uses it holds `netcdf.LOCK`."""

    def __init__(self, file: Any) -> None:
        self.file = file
        file.set_always_mask(False)
        if not {*DIMENSIONS[1:]} <= file.dimensions.keys():
            raise ValueError(
                f"it lacks WRF's dimensions {DIMENSIONS[1:]}. Join other files with `xarray.concat`"
            )
        has_time = any("Time" in it.dimensions for it in file.variables.values())
        if has_time and (times := len(file.dimensions["Time"])) != 1:
            raise ValueError(f"it has {times} times, and must have one")
        self.sizes = {
            name: len(file.dimensions[name]) for name in DIMENSIONS if name in file.dimensions
        }

    @classmethod
    def open(cls, path: Path, mode: str) -> Self:
        """Opens and checks a file, which the caller closes."""
        with contextlib.ExitStack() as on_error:
            member = cls(on_error.enter_context(open_under_lock(path, mode)))
            on_error.pop_all()
        return member

    def identity(self) -> dict[str, Any]:
        """What all the members of an ensemble must share."""
        shared = self.sizes | {
            name: np.asarray(getattr(self.file, name, None)).tolist() for name in PLACEMENT
        }
        times = self.file.variables.get("Times")
        text = times and b"".join(np.asarray(times[...]).astype("S").flat).decode()
        return shared | {"Times": text}

    def staggered(self, name: str) -> list[int]:
        """The axes along which a variable lies on the cells' faces."""
        return [axis for axis, it in enumerate(self._dimensions(name)) if it.endswith("_stag")]

    def variable(self, name: str) -> Variable:
        """Reads a variable."""
        values, staggered = self._values(name), self.staggered(name)
        found = Variable(name, values, staggered, storing.quantum(self.file[name]))
        record = self.file.variables.get(name + ANALYSIS)
        if hasattr(record, _FACES) and getattr(record, _FACES) == _digest(values):
            return found._replace(analysis=self._values(name + ANALYSIS))
        return found._replace(mark=getattr(self.file[name], "stratus_analysis", None))

    def store(self, new: Variable, is_changed: np.ndarray) -> None:
        """Writes some values of a variable, and the analysis that they stand for."""
        variable = self.file[new.name]
        held = storing.store(variable, new.values, is_changed)
        if new.analysis is None:
            return
        if (name := new.name + ANALYSIS) not in self.file.variables:
            dimensions = [it.removesuffix("_stag") for it in variable.dimensions]
            self.file.createVariable(name, np.result_type(variable.dtype, "f4"), dimensions)
        about = f"The last analysis of {new.name}, at the centres"
        self.file[name].setncatts({"description": about, _FACES: _digest(held)})
        self.file[name][...] = new.analysis.reshape(self.file[name].shape)

    def _dimensions(self, name: str) -> list[str]:
        if name not in self.file.variables:
            raise ValueError(f"it has no variable {name}")
        variable = self.file[name]
        own = [dimension for dimension in variable.dimensions if dimension != "Time"]
        if tuple(it.removesuffix("_stag") for it in own) not in (DIMENSIONS, DIMENSIONS[1:]):
            raise ValueError(
                f"{name} has the dimensions {variable.dimensions}, which are not the grid's"
            )
        return own

    def _values(self, name: str) -> np.ndarray:
        own, values = self._dimensions(name), storing.read(self.file[name])
        shape = [self.sizes[it.removesuffix("_stag")] + it.endswith("_stag") for it in own]
        if list(values.shape[-len(own) :]) != shape:
            raise ValueError(f"{name} has the shape {values.shape}, and not {tuple(shape)}")
        return values.reshape(shape)

    def centred(self, name: str) -> np.ndarray:
        """A variable at the cells' centres."""
        return self.variable(name).centred()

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
        return self._placed(grid)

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

    def places(self) -> Places | None:
        """Where the file lies on the Earth, unless it is of an idealised run or does not say."""
        shape = [self.sizes[name] for name in DIMENSIONS[1:]]
        suffix = next((it for it in ("", "_M") if f"XLAT{it}" in self.file.variables), None)
        if not int(getattr(self.file, "MAP_PROJ", suffix is not None)):
            return None
        if suffix is None:
            centre = np.array([[self.file.CEN_LAT], [self.file.CEN_LON]])
            return Places("CEN_LAT and CEN_LON", centre, np.subtract(shape, 1)[:, None] / 2)
        # A moving nest leaves its attributes behind.
        cells = np.reshape(np.meshgrid(*([0, n // 2, n - 1] for n in shape)), (2, -1))
        degrees = [self.centred(it + suffix)[tuple(cells)] for it in ("XLAT", "XLONG")]
        return Places("XLAT and XLONG", np.array(degrees), cells)

    def _placed(self, grid: Grid) -> Grid:
        """Moves a grid from its projection's origin to the file's cells."""
        if grid.crs is None or (places := self.places()) is None:
            return grid
        shifts = places.shifts(grid)
        limit = max(MAX_MISPLACEMENT, min(_ROUNDING_M / grid.mean_spacing[-1], 0.5))
        if not np.ptp(shifts, axis=1).max() < limit:
            raise ValueError(
                "its XLAT and XLONG do not follow from its projection and DX. Give `grid=`"
            )
        origin = (0, *shifts.mean(axis=1) * grid.mean_spacing[-2:])
        return grid.replace(origin=origin[-len(grid.shape) :])


def _digest(values: np.ndarray) -> str:
    return hashlib.sha256(np.ascontiguousarray(values).data).hexdigest()[:16]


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
    with labelled(label), LOCK, (member := Member.open(path, "r")).file:
        yield member
