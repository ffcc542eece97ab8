"""The made-up storms of `twin_experiment`, on a mesh in MPAS's layout, and their radar."""

from pathlib import Path
from typing import Any

import numpy as np

from stratus.folder import StrPath, local_path
from stratus.member_files.member import midpoints
from stratus.member_files.wrf import GRAVITY
from stratus.mesh import Mesh, rows
from stratus.mesh.edges import Edges, EdgeWinds
from stratus.mesh.files import EARTH_RADIUS_M
from stratus.netcdf import open_netcdf
from stratus.twin_experiment import CELL_M, TILTS, radar_moments, weather

_LATITUDE, _LONGITUDE, _ANTENNA_M = 35.3, -97.3, 400.0
_NAMES = {"U": "uReconstructZonal", "V": "uReconstructMeridional", "W": "w", "T": "theta"}
_NAMES |= {"QVAPOR": "qv", "QRAIN": "qr", "QSNOW": "qs", "QGRAUP": "qg"}
_RAYS, _GATES, _GATE_M = 180, 100, 1000.0


class MpasExperiment:
    """Storms over a hill, on hexagons of 2 km: a file for each member, as MPAS would write it.

    It stands in for a forecast model and a radar, in examples and tests.
    """

    #: The variables that differ between members, and that can be analysed.
    fields = tuple(_NAMES.values())

    def __init__(
        self, folder: StrPath, members: int = 20, shape: tuple[int, int, int] = (20, 48, 48)
    ) -> None:
        local_path(folder).mkdir(parents=True, exist_ok=True)
        #: The members' files.
        self.paths = [local_path(folder) / f"mpasout_{n:02}.nc" for n in range(members)]
        self._truth = weather(shape, np.random.default_rng(0))
        row, column = np.indices(shape[1:]).reshape(2, -1)
        north, east = (row - shape[1] / 2) * 0.75**0.5, column + row % 2 / 2 - shape[2] / 2
        latitude = _LATITUDE + np.degrees(north * CELL_M / EARTH_RADIUS_M)
        east_radians = east * CELL_M / EARTH_RADIUS_M / np.cos(np.radians(latitude))
        interfaces = self._truth["PHB"].reshape(shape[0] + 1, -1) / GRAVITY
        self._mesh = Mesh(
            latitude, _LONGITUDE + np.degrees(east_radians), levels=midpoints(interfaces, [0])
        )
        triangles = self._mesh._layout.triangles.astype(int)
        sides = np.stack([triangles, np.roll(triangles, 1, axis=1)], axis=-1).reshape(-1, 2)
        edges = np.unique(np.sort(sides, axis=1), axis=0)
        winds = EdgeWinds(Edges(edges), self._mesh._layout.degrees)
        shared = {
            "latCell": (("nCells",), np.radians(self._mesh.latitude)),
            "lonCell": (("nCells",), np.radians(self._mesh.longitude % 360)),
            "zgrid": (("nCells", "nVertLevelsP1"), interfaces.T),
            "cellsOnEdge": (("nEdges", "TWO"), edges + 1),
        }
        for seed, path in enumerate(self.paths, 1):
            _write(path, shared | _variables(weather(shape, np.random.default_rng(seed)), winds))

    def scan(self, path: StrPath) -> Path:
        """Writes a volume of the true storms in CfRadial, from a radar in the middle."""
        import xarray as xr

        from stratus.radar.placement import trace
        from stratus.radar.volume import Site

        site, random = Site(_LATITUDE, _LONGITUDE, _ANTENNA_M), np.random.default_rng(1)
        elevation, azimuth = np.repeat(TILTS, _RAYS), np.arange(_RAYS * len(TILTS)) * 360 / _RAYS
        range_m = _GATE_M * (np.arange(_GATES) + 0.5)
        gates = np.broadcast_arrays(azimuth[:, None] % 360, elevation[:, None], range_m)
        beams = trace(site, *(it.ravel() for it in gates))
        places = rows.Located.on(self._mesh, beams.latitude, beams.longitude)
        z = rows.corner_levels(self._mesh, places, beams.height, None)[1]
        z = z.clip(0, self._mesh.shape[0] - 1)
        at = {k: places.blend(places.values_at(v, z)) for k, v in _centred(self._truth).items()}
        bearing, level = np.radians(beams.bearing), np.cos(beams.slope)
        beam = level * np.sin(bearing), level * np.cos(bearing), np.sin(beams.slope)
        dbz, velocity = radar_moments(at, beams.height, *beam)

        def measured(values: np.ndarray, error: float) -> Any:
            noisy = np.where(places.is_inside & (dbz > 5), random.normal(values, error), np.nan)
            return ("time", "range"), noisy.reshape(-1, _GATES).astype("f4")

        starts, since = _RAYS * np.arange(len(TILTS)), "seconds since 2026-05-20T20:00:00Z"
        volume = {
            "DBZ": measured(dbz, 2.0),
            "VEL": (*measured(velocity, 1.0), {"units": "m/s"}),
            "time": ("time", np.arange(len(azimuth)) / 10, {"units": since}),
            "range": range_m,
            "azimuth": ("time", azimuth % 360),
            "elevation": ("time", elevation),
            "nyquist_velocity": ("time", np.full(len(azimuth), 60.0)),
            "sweep_start_ray_index": ("sweep", starts),
            "sweep_end_ray_index": ("sweep", starts + _RAYS - 1),
        }
        xr.Dataset(volume | site._asdict()).to_netcdf(local_path(path))
        return local_path(path)


def _centred(fields: dict[str, np.ndarray]) -> dict[str, np.ndarray]:
    """WRF's fields at the centres, by level and cell."""
    axes = {"U": [2], "V": [1], "W": [0]}
    return {
        it: midpoints(fields[it], axes.get(it, [])).reshape(len(fields["T"]), -1) for it in _NAMES
    }


def _variables(fields: dict[str, np.ndarray], winds: EdgeWinds) -> dict[str, Any]:
    centred = _centred(fields)
    centred["T"] = centred["T"] + 300
    found = {_NAMES[it]: (("nCells", "nVertLevels"), values) for it, values in centred.items()}
    found["w"] = ("nCells", "nVertLevelsP1"), fields["W"].reshape(len(fields["W"]), -1)
    found["u"] = ("nEdges", "nVertLevels"), winds.across(centred["U"], centred["V"])
    return {
        it: (("Time", *own), values.T[None].astype("f4")) for it, (own, values) in found.items()
    }


def _write(path: Path, variables: dict[str, Any]) -> None:
    with open_netcdf(path, "w") as file:
        file.setncatts({"on_a_sphere": "YES", "sphere_radius": EARTH_RADIUS_M})
        for name, (dimensions, values) in variables.items():
            for dimension, length in zip(dimensions, values.shape, strict=True):
                if dimension not in file.dimensions:
                    file.createDimension(dimension, length)
            file.createVariable(name, values.dtype, dimensions)[...] = values
