"""Times one cycle of the radar filter, from member files to member files, and checks it.

    OMP_NUM_THREADS=1 python -m bench.radar_letkf --shape 30 96 96

It ends with one line of JSON. Each phase has its seconds by the clock, and of the nodes' and the
client's processors.
"""

import argparse
import contextlib
import json
import tempfile
import time
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

import netCDF4
import numpy as np
import psutil
from scipy.ndimage import map_coordinates

import stratus
from stratus.models import Kind, letkf, radial_velocity, reflectivity

FIELDS = stratus.TwinExperiment.fields
RTPS, OUTLIER, VERTICAL_RADIUS_M = 0.9, 4, 3000
RADII_M = {
    "reflectivity": 10e3,
    "radialVelocity": 10e3,
    "U": 60e3,
    "V": 60e3,
    "T": 80e3,
    "QVAPOR": 80e3,
}


def radar_filter(
    members: int, grid: Any, updates: Mapping[str, Any] = {}, **options: Any
) -> stratus.Model:
    """The filter for a `TwinExperiment`."""
    operators = {"reflectivity": reflectivity(), "radialVelocity": radial_velocity()}
    kinds = {
        name: Kind(
            operators.get(name, name),
            radius,
            VERTICAL_RADIUS_M,
            outlier=OUTLIER,
            updates=updates.get(name),
        )
        for name, radius in RADII_M.items()
    }
    options |= {"kinds": kinds, "grid": grid, "rtps": RTPS, "positive": FIELDS[4:]}
    return letkf(members, fields=FIELDS, dtype="f4", **options)


class Independent:
    """The same filter from the textbook, with SciPy's interpolation and LAPACK's eigenvectors."""

    def __init__(self, paths: list[Path], table: Any, grid: Any) -> None:
        self.background = {
            name: np.stack([_centred(it, name) for it in paths], -1) for name in FIELDS
        }
        self.heights = (_centred(paths[0], "PH") + _centred(paths[0], "PHB")) / 9.81
        self.kind, self.height, self.value, self.variance = (
            np.array(table[it].tolist()) for it in ("kind", "height", "value", "variance")
        )
        self.cell_m = grid.spacing[-1]
        y, x = grid.horizontal_cells(table.latitude, table.longitude).values()
        columns = np.transpose([map_coordinates(it, [y, x], "f8", 1) for it in self.heights])
        z = [np.interp(h, it, range(len(it))) for h, it in zip(self.height, columns, strict=True)]
        self.position = np.array([z, y, x], "f4").astype("f8")
        # On a conformal projection, the grid's axes are the compass turned by one angle.
        ahead_y, ahead_x = grid.horizontal_cells(
            table.latitude.astype("f8") + 1e-5, table.longitude
        ).values()
        beam = (table.east + 1j * table.north.astype("f8")).to_numpy() * np.exp(
            -1j * np.arctan2(ahead_x - x, ahead_y - y)
        )
        self.predicted = self._predicted(beam[:, None], table.up.to_numpy("f8")[:, None])
        self.miss = self.value - self.predicted.mean(1)
        self.is_used = self.miss**2 <= OUTLIER**2 * (self.predicted.var(1, ddof=1) + self.variance)

    def _predicted(self, beam: np.ndarray, up: np.ndarray) -> np.ndarray:
        at = {
            name: np.transpose(
                [
                    map_coordinates(it, self.position, "f8", 1, "nearest")
                    for it in np.moveaxis(field, -1, 0)
                ]
            )
            for name, field in self.background.items()
        }
        density = 1.2 * np.exp(-self.height[:, None] / 9000)
        rain, snow, graupel = (density * at[name].clip(0) for name in FIELDS[5:])
        echo = 3.63e9 * rain**1.75 + 9.8e8 * snow**1.75 + 4.33e10 * graupel**1.75
        at["reflectivity"] = 10 * np.log10(echo.clip(1))
        at["radialVelocity"] = (
            at["U"] * beam.real + at["V"] * beam.imag + (at["W"] - 14.3 * rain**0.1346) * up
        )
        return np.select([(self.kind == name)[:, None] for name in at], list(at.values()))

    def analysis(
        self, cell: tuple[int, ...], name: str, kinds: Any = RADII_M, inflation: float = 1
    ) -> np.ndarray:
        """One field of one cell, from the observations of these kinds."""
        prior, tapers = (
            self.background[name][cell].astype("f8"),
            self.tapers(cell) * np.isin(self.kind, [*kinds]),
        )
        if not ((near := tapers > 0).any() and np.ptp(prior)):
            return prior
        size, anomalies = (
            len(prior),
            self.predicted[near] - self.predicted[near].mean(1, keepdims=True),
        )
        weighted = anomalies.T * (tapers / self.variance)[near]
        values, vectors = np.linalg.eigh(
            (size - 1) / inflation * np.eye(size) + weighted @ anomalies
        )
        mean = (
            prior.mean()
            + (prior - prior.mean()) @ (vectors / values) @ vectors.T @ weighted @ self.miss[near]
        )
        spread = (prior - prior.mean()) @ (vectors * np.sqrt((size - 1) / values)) @ vectors.T
        members = mean + spread * (1 - RTPS + RTPS * prior.std() / spread.std())
        return members.clip(0) if name.startswith("Q") else members

    def tapers(self, cell: tuple[int, ...]) -> np.ndarray:
        """Each observation's weight in a cell."""
        radii = np.select([self.kind == name for name in RADII_M], list(RADII_M.values()))
        across = np.hypot(*(self.position[1:].T - cell[1:]).T) * self.cell_m / radii
        r = 2 * np.hypot(across, (self.height - self.heights[cell]) / VERTICAL_RADIUS_M)
        near = np.polyval([-1 / 4, 1 / 2, 5 / 8, -5 / 3, 0, 1], r)
        far = np.polyval([1 / 12, -1 / 2, 5 / 8, 5 / 3, -5, 4], r) - 2 / (3 * r)
        return np.select([r <= 1, r < 2], [near, far]) * self.is_used

    def difference(self, state: Any, cells: Any) -> float:
        """The largest difference in these cells, as a share of its field's largest value."""
        return max(
            abs(state[name].values[cell] - self.analysis(cell, name)).max() / scale
            for name in FIELDS
            for scale in [float(abs(self.background[name]).max())]
            for cell in map(tuple, cells)
        )


def _centred(path: Path, name: str) -> np.ndarray:
    with netCDF4.Dataset(path) as file:
        values, dimensions = np.asarray(file[name][0]), file[name].dimensions[1:]
    for axis in (n for n, it in enumerate(dimensions) if it.endswith("_stag")):
        values = (np.delete(values, 0, axis) + np.delete(values, -1, axis)) / 2
    return values


def cycle(folder: Path, given: argparse.Namespace) -> dict[str, Any]:
    experiment = stratus.TwinExperiment(folder, given.members, tuple(given.shape))
    files, found = stratus.MemberFiles(experiment.paths), dict[str, Any]()
    table = stratus.observations.read(experiment.observe(folder / "ioda.nc"))
    independent = Independent(files.paths, table, files.grid) if given.checked else None
    model = radar_filter(given.members, files.grid)
    model.compile()
    with stratus.LocalCluster(nodes=given.nodes, threads=given.threads) as cluster:
        nodes = [psutil.Process(node.pid) for node in cluster.nodes]

        @contextlib.contextmanager
        def timed(phase: str) -> Iterator[None]:
            def clocks() -> np.ndarray:
                return np.array(
                    [time.time(), sum(sum(it.cpu_times()[:4]) for it in nodes), time.process_time()]
                )

            before = clocks()
            yield
            found[f"{phase}_s"] = (clocks() - before).round(2).tolist()

        with timed("plain_netcdf"):
            for path in files.paths:
                with netCDF4.Dataset(path, "r+") as file:
                    for name in FIELDS:
                        file[name][:] = file[name][:]
        with timed("in"):
            sim = cluster.simulation("radar", model, files)
        if given.assign:
            with timed("assign"):
                sim.assign(files)
        sim.observe(table, "all")
        with timed("analysis"):
            state = sim.run(until=1)
        found |= {
            "rows": len(table),
            "blocks": len(sim.blocks()),
            "peak_mb": [_peak_mb(it.pid) for it in nodes],
        }
        with timed("departures"):
            stratus.observations.departures(sim, table)
        with timed("out"):
            files.write(state)
        if independent:
            cells = np.random.default_rng().integers(given.shape, size=(given.checked, 3))
            found["difference"] = independent.difference(state.load(), cells)
    return found


def _peak_mb(pid: int) -> int:
    return int(Path(f"/proc/{pid}/status").read_text().partition("VmHWM:")[2].split()[0]) // 1000


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--shape", type=int, nargs=3, default=(30, 96, 96))
    parser.add_argument("--members", type=int, default=40)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--checked", type=int, default=100, help="how many cells to check")
    parser.add_argument(
        "--assign", action="store_true", help="assign the members, as later cycles do"
    )
    with tempfile.TemporaryDirectory() as temporary:
        print(json.dumps(cycle(Path(temporary), parser.parse_args())))
