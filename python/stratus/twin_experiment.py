"""A made-up forecast model with member files, and the observations of its truth."""

from pathlib import Path
from typing import Any

import numpy as np

from stratus.folder import StrPath, local_path
from stratus.grid import Grid
from stratus.levels import at_columns
from stratus.member_files import MemberFiles, wrf
from stratus.member_files.member import midpoints
from stratus.netcdf import open_netcdf

CELL_M, _TOP_M = 2000.0, 16000.0
_PLACEMENT = dict(
    zip(wrf.PLACEMENT, (1, 30.0, 60.0, -97.3, 35.3, -97.3, CELL_M, CELL_M), strict=True)
)
_STAGGERED = {"U": [2], "V": [1], "W": [0], "PH": [0], "PHB": [0]}
TILTS = (0.5, 0.9, 1.3, 1.8, 2.4, 3.1, 4, 5.1, 6.4, 8, 10, 12.5, 15.6, 19.5)
#: The standard deviation of each kind's error.
_ERRORS = {"reflectivity": 5.0, "radialVelocity": 2.0, "U": 1.5, "V": 1.5, "T": 1.0, "QVAPOR": 1e-3}


class TwinExperiment:
    """Storms over a hill, in files like WRF's: one for each member, and one for the truth.

    It stands in for a forecast model and its observing network, in examples and tests.
    """

    #: The variables that differ between members.
    fields = ("U", "V", "W", "T", "QVAPOR", "QRAIN", "QSNOW", "QGRAUP")

    def __init__(
        self, folder: StrPath, members: int = 20, shape: tuple[int, int, int] = (30, 64, 64)
    ) -> None:
        local_path(folder).mkdir(parents=True, exist_ok=True)
        #: The members' files.
        self.paths = [local_path(folder) / f"member_{n:02}.nc" for n in range(members)]
        self.truth = local_path(folder) / "truth.nc"
        self._cycle = 0
        for seed, path in enumerate([self.truth, *self.paths]):
            _write(path, weather(shape, np.random.default_rng(seed)))

    def forecast(self) -> None:
        """Moves the weather of every file two cells to the east."""
        self._cycle += 1
        for path in self.truth, *self.paths:
            with open_netcdf(path, "r+") as file:
                for name in self.fields:
                    file[name][:] = np.roll(file[name][:], 2, axis=-1)

    def observe(self, path: StrPath) -> Path:
        """Writes what two radars, 60 stations and two soundings see of the truth, with noise.

        One value in 200 is grossly wrong.
        """
        import pandas as pd

        from stratus import observations

        grid, random = MemberFiles([self.truth]).grid, np.random.default_rng([self._cycle, 1])
        assert grid is not None
        rows = pd.concat(
            map(pd.DataFrame, [*_radars(grid), *_stations(grid, random)]), ignore_index=True
        )
        rows["z"] = grid.vertical_cells(rows.height, rows.y, rows.x)
        rows = rows[grid.contains(rows)]
        with MemberFiles([self.truth])._open(0) as truth:
            at = {name: _interpolated(truth.centred(name), rows, grid) for name in self.fields}
        dbz, velocity = radar_moments(at, rows.height, rows.ex, rows.ey, rows.up)
        at["reflectivity"], at["radialVelocity"] = dbz, velocity
        true, error = (
            np.select([rows.kind == it for it in at], list(at.values())),
            rows.kind.map(_ERRORS),
        )
        is_clear = (rows.kind == "reflectivity") & (dbz == 0)
        noise = random.normal(size=len(rows)) * ~is_clear + 15 * (random.random(len(rows)) < 0.005)
        is_seen = (
            (dbz > 10) | rows.kind.isin(self.fields) | is_clear & (random.random(len(rows)) < 0.1)
        )
        rows = rows.assign(value=true + error * noise, variance=error**2)[is_seen]
        latitude, longitude = (
            _interpolated(np.stack([it] * 2), rows.assign(z=0), grid)
            for it in grid.latitude_longitude()
        )
        north_y, north_x = grid.headings(latitude, longitude, 0 * latitude)
        table = rows[["kind", "height", "value", "variance", "up"]].assign(
            latitude=latitude,
            longitude=longitude,
            north=rows.ey * north_y + rows.ex * north_x,
            east=rows.ex * north_y - rows.ey * north_x,
            time=np.datetime64("2026-05-20T20:00") + np.timedelta64(5 * self._cycle, "m"),
        )
        observations.write(table, path)
        return local_path(path)


def radar_moments(at: Any, height: Any, ex: Any, ey: Any, up: Any) -> tuple[Any, Any]:
    """The reflectivity and the radial velocity of the weather at some gates."""
    density = 1.2 * np.exp(-height / 9000)
    rain, snow, graupel = (density * at[it] for it in ("QRAIN", "QSNOW", "QGRAUP"))
    echo = 3.63e9 * rain**1.75 + 9.8e8 * snow**1.75 + 4.33e10 * graupel**1.75
    velocity = at["U"] * ex + at["V"] * ey + (at["W"] - 14.3 * rain**0.1346) * up
    return 10 * np.log10(np.maximum(echo, 1)), velocity


def weather(shape: tuple[int, int, int], random: np.random.Generator) -> dict[str, np.ndarray]:
    """One member's variables, as WRF has them."""
    y, x = np.indices(shape[1:])
    ground = 300 + 1200 * np.exp(
        -(((x / shape[2] - 0.25) / 0.15) ** 2) - ((y / shape[1] - 0.6) / 0.3) ** 2
    )
    faces = ground + (_TOP_M - ground) * np.linspace(0, 1, shape[0] + 1)[:, None, None] ** 1.6
    z = midpoints(faces, [0])

    def noise() -> np.ndarray:
        """Smooth over about 3 levels and 10 columns."""
        values = random.normal(
            size=[n // scale + 4 for n, scale in zip(shape, (3, 10, 10), strict=True)]
        )
        for n, scale in zip(shape, (3, 10, 10), strict=True):
            apart = np.arange(len(values))[:, None] - 1.5 - np.arange(n) / scale
            values = np.tensordot(values, np.exp(-(apart**2) / 2), (0, 0))
        return values / values.std()

    core, water, spin_y, spin_x = np.zeros((4, *shape[1:]))
    for row in range(min(20, shape[1] // 2), shape[1] - 4, 28):
        for column in range(min(22, shape[2] // 2), shape[2] - 4, 40):
            dy, dx = y - random.normal(row, 2), x - random.normal(column, 2)
            storm = max(random.normal(1, 0.25), 0.1) * np.exp(-(dy**2 + dx**2) / 30)
            core, water = core + storm, water + np.maximum(storm - 0.03, 0)
            spin_y, spin_x = spin_y + 4 * dx * storm, spin_x - 4 * dy * storm
    arch = np.sin(np.pi * np.minimum(z / 13000, 1))
    centred = {
        "U": 5 + z / 600 + 2 * noise() + spin_x * arch,
        "V": 3 + 2 * noise() + spin_y * arch,
        "W": 0.1 * noise() + 22 * core * arch,
        "T": 0.004 * z + noise() + core * (4 * arch - 5 * np.exp((ground - z) / 800)),
        "QVAPOR": 0.014 * np.exp(-z / 2500) * (1 + 0.1 * noise()),
        "QRAIN": 5e-3 * water * np.maximum(1 - z / 5500, 0),
        "QSNOW": 1e-3 * water * np.maximum(1 - ((z - 9500) / 3000) ** 2, 0),
        "QGRAUP": 5e-3 * water * np.maximum(1 - ((z - 6500) / 4000) ** 2, 0),
    }
    for name in "UVW":
        edges = [(int(axis in _STAGGERED[name]),) * 2 for axis in range(3)]
        centred[name] = midpoints(np.pad(centred[name], edges, "edge"), _STAGGERED[name])
    return centred | {"PH": 0 * faces, "PHB": wrf.GRAVITY * faces}


def _write(path: Path, variables: dict[str, np.ndarray]) -> None:
    with open_netcdf(path, "w") as file:
        file.setncatts(_PLACEMENT)
        file.createDimension("Time", 1)
        for name, length in zip(wrf.DIMENSIONS, variables["T"].shape, strict=True):
            file.createDimension(name, length)
            file.createDimension(f"{name}_stag", length + 1)
        for name, values in variables.items():
            own = [
                it + "_stag" * (n in _STAGGERED.get(name, ()))
                for n, it in enumerate(wrf.DIMENSIONS)
            ]
            file.createVariable(name, "f4", ("Time", *own))[0] = values


def _radars(grid: Grid) -> list[dict[str, Any]]:
    """The gates of two radars above every second row and column."""
    (_, rows, columns), gates = grid.shape, []
    y, x = np.mgrid[0.3 : rows - 1 : 2, 0.3 : columns - 1 : 2].reshape(2, -1)
    for dy, dx in (y - 0.3 * rows, x - 0.45 * columns), (y - 0.75 * rows, x - 0.8 * columns):
        range_m, azimuth = np.hypot(dy, dx) * CELL_M, np.arctan2(dx, dy)
        for tilt in np.radians(TILTS):
            place = {"y": y, "x": x, "height": 400 + range_m * np.tan(tilt) + range_m**2 / 1.7e7}
            beam = {
                "up": np.sin(tilt),
                "ey": np.cos(tilt) * np.cos(azimuth),
                "ex": np.cos(tilt) * np.sin(azimuth),
            }
            gates += [place | {"kind": "reflectivity"}, place | beam | {"kind": "radialVelocity"}]
    return gates


def _stations(grid: Grid, random: np.random.Generator) -> list[dict[str, Any]]:
    assert grid.heights is not None
    y, x = np.repeat(
        random.uniform(0, np.subtract(grid.shape[1:], 1), (62, 2)), [1] * 60 + [20] * 2, 0
    ).T
    height = at_columns(grid.heights, y, x, grid.periodic)(np.array(0)) + 1
    height[60:] = np.tile(np.linspace(1700, 14000, 20), 2)
    return [{"kind": kind, "y": y, "x": x, "height": height} for kind in ("U", "V", "T", "QVAPOR")]


def _interpolated(field: np.ndarray, rows: Any, grid: Grid) -> np.ndarray:
    z, column = rows.z.to_numpy(), at_columns(field, rows.y, rows.x, grid.periodic)
    below = np.minimum(z.astype(int), len(field) - 2)
    return column(below) + (z - below) * (column(below + 1) - column(below))
