"""One file in WRF's layout: its fields at the cells' centres, and its grid."""

import itertools
from collections.abc import Collection
from typing import Any, NamedTuple

import numpy as np

from stratus.grid import Grid
from stratus.member_files import member, storing, updates

DIMENSIONS = ("bottom_top", "south_north", "west_east")
#: The global attributes that place a grid.
PLACEMENT = ("MAP_PROJ", "TRUELAT1", "TRUELAT2", "STAND_LON", "CEN_LAT", "CEN_LON", "DX", "DY")
GRAVITY, EARTH_RADIUS_M = 9.81, 6_370_000
#: How far the file's own latitudes and longitudes may be from its projection's, in cells.
MAX_MISPLACEMENT = 0.1
#: WRF computes them in 32 bits, so they may be this far off however small the cells are.
_ROUNDING_M = 20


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


class Member(member.Member):
    """An open file of WRF's."""

    def __init__(self, file: Any) -> None:
        super().__init__(file)
        if not {*DIMENSIONS[1:]} <= file.dimensions.keys():
            raise ValueError(
                f"it lacks WRF's dimensions {DIMENSIONS[1:]}, and the cells of MPAS or ICON. Join "
                "other files with `xarray.concat`"
            )
        self._known_dimensions: dict[str, tuple[str, ...]] = {}
        times = len(file.dimensions["Time"]) if "Time" in file.dimensions else 1
        if times != 1 and any("Time" in it.dimensions for it in file.variables.values()):
            raise ValueError(f"it has {times} times, and must have one")
        self.sizes = {
            name: len(file.dimensions[name]) for name in DIMENSIONS if name in file.dimensions
        }

    def identity(self) -> dict[str, Any]:
        """What all the members of an ensemble must share."""
        shared = self.sizes | {
            name: np.asarray(getattr(self.file, name, None)).tolist() for name in PLACEMENT
        }
        times = self.file.variables.get("Times")
        text = times and b"".join(np.asarray(times[...]).astype("S").flat).decode()
        return shared | {"Times": text}

    def staggered(self, name: str) -> list[int]:
        return [axis for axis, it in enumerate(self._dimensions(name)) if it.endswith("_stag")]

    def finish(self, old: "Member", analysed: Collection[str]) -> None:
        updates.match_temperatures(old, self, analysed)

    def _centred_dimensions(self, name: str) -> list[str]:
        return [it.removesuffix("_stag") for it in self.file[name].dimensions]

    def _dimensions(self, name: str) -> list[str]:
        if name not in self.file.variables:
            raise ValueError(f"it has no variable {name}")
        # The library looks up every dimension each time that it is asked.
        if (dimensions := self._known_dimensions.get(name)) is None:
            dimensions = self._known_dimensions[name] = self.file[name].dimensions
        own = [dimension for dimension in dimensions if dimension != "Time"]
        if tuple(it.removesuffix("_stag") for it in own) not in (DIMENSIONS, DIMENSIONS[1:]):
            raise ValueError(f"{name} has the dimensions {dimensions}, which are not the grid's")
        return own

    def _values(self, name: str) -> np.ndarray:
        own, values = self._dimensions(name), storing.read(self.file[name])
        shape = [self.sizes[it.removesuffix("_stag")] + it.endswith("_stag") for it in own]
        if list(values.shape[-len(own) :]) != shape:
            raise ValueError(f"{name} has the shape {values.shape}, and not {tuple(shape)}")
        return values.reshape(shape)

    def heights(self) -> np.ndarray:
        """Each cell's height above sea level."""
        return (self.centred("PH") + self.centred("PHB")) / GRAVITY

    def grid(self) -> Grid | None:
        """Where the cells are, if the file says."""
        shape = tuple(self.sizes.values())
        heights = self.heights() if self.has("PH") and self.has("PHB") else None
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
