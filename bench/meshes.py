"""Times the ensemble filter on a mesh, beside a regular grid with as many cells, and checks it.

    OMP_NUM_THREADS=1 python -m bench.meshes --columns 2300000

It ends with one line of JSON. `Independent` is an LETKF that shares no code with the package.
"""

import argparse
import json
import resource
import time
from collections.abc import Mapping
from typing import Any

import numpy as np
import psutil
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components
from scipy.spatial import ConvexHull, cKDTree

import stratus
from stratus.models import Kind, letkf

EARTH_M, SPACING_M = 6_371_229.0, 3000.0


def vectors(latitude: Any, longitude: Any) -> np.ndarray:
    north, east = np.radians(latitude), np.radians(longitude)
    return np.stack([np.cos(north) * np.cos(east), np.cos(north) * np.sin(east), np.sin(north)], -1)


def on_sphere(y_m: np.ndarray, x_m: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """The degrees of places on an equal-area map round 38 N, 97 W."""
    squared = (x_m**2 + y_m**2) / EARTH_M**2
    side = np.sqrt(1 - squared / 4) / EARTH_M
    parts = np.stack([1 - squared / 2, y_m * side, x_m * side], axis=1)
    x, y, z = (parts @ vectors([38, 128, 0], [-97, -97, -7])).T
    return np.degrees(np.arctan2(z, np.hypot(x, y))), np.degrees(np.arctan2(y, x))


def hexagons(count: int, random: np.random.Generator) -> tuple[np.ndarray, np.ndarray]:
    """About this many centres on the map, in no order, in an oblong with a bay and a cut corner."""
    rows, columns = int((count / 1.3) ** 0.5), int((count * 1.475) ** 0.5)
    row, column = np.indices((rows, columns)).reshape(2, -1)
    up, across = row / rows, column / columns
    is_kept = (up + across < 1.75) & (np.hypot(up, 1.6 * (across - 0.6)) > 0.22)
    places = np.stack([(row - rows / 2) * 0.75**0.5, column + row % 2 / 2 - columns / 2], axis=1)
    places = random.permutation(places[is_kept])
    y, x = (places + random.uniform(-0.05, 0.05, places.shape)).T * SPACING_M
    return y, x


def delaunay(points: np.ndarray) -> np.ndarray:
    """SciPy's triangles. Those that share a circle are joined, and divided as the guide says."""
    hull = ConvexHull(points)
    corners, is_on_top = hull.simplices, hull.equations[:, 3] < 0
    a, b, c = points[corners.T]
    centres = np.cross(b - a, c - a)
    centres /= np.linalg.norm(centres, axis=1, keepdims=True)
    centres *= np.sign((centres * a).sum(axis=1, keepdims=True))
    radii = np.linalg.norm(a - centres, axis=1)[:, None, None]
    beside = np.linalg.norm(points[corners[hull.neighbors]] - centres[:, None, None], axis=-1)
    one, side = np.nonzero((abs(beside - radii) < 1e-10).all(axis=2) & is_on_top[:, None])
    ties = coo_array((np.ones(len(one)), (one, hull.neighbors[one, side])), (len(corners),) * 2)
    faces = connected_components(ties, directed=False)[1]
    found = [corners[is_on_top & ~np.isin(faces, faces[one])]]
    for face in np.unique(faces[one]):
        ring = sorted(np.unique(corners[faces == face]), key=lambda it: points[it] @ (1, 2, 4))
        centre = centres[faces == face][0]
        spokes = points[ring] - centre
        angles = np.arctan2(np.cross(spokes[0], spokes[1:]) @ centre, spokes[1:] @ spokes[0])
        rest = np.array(ring[1:])[np.argsort(angles % (2 * np.pi))]
        found.append(np.stack(np.broadcast_arrays(ring[0], rest[:-1], rest[1:]), axis=1))
    return np.concatenate(found)


class Independent:
    """Hunt's LETKF on a mesh, with SciPy's triangles. `heights` are by level and cell."""

    def __init__(self, latitude: Any, longitude: Any, heights: Any, radius_m: float = EARTH_M):
        self.points, self.heights, self.radius_m = vectors(latitude, longitude), heights, radius_m
        self.triangles = delaunay(self.points)
        self._middles = cKDTree(self.points[self.triangles].mean(axis=1))

    def locate(self, places: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """Each place's three cells, and their weights."""
        tried = self.triangles[self._middles.query(places, 12)[1]]
        corners = np.swapaxes(self.points[tried], -1, -2)
        weights = np.linalg.solve(corners, places[:, None, :, None])[..., 0]
        weights /= weights.sum(axis=-1, keepdims=True)
        best = np.arange(len(places)), weights.min(axis=-1).argmax(axis=1)
        assert weights[best].min() > -1e-9, "a place is off the mesh"
        return tried[best], weights[best]

    def predict(self, field: np.ndarray, table: Mapping[str, Any]) -> np.ndarray:
        """A field by level, cell and member, at each row."""
        cells, weights = self.locate(vectors(table["latitude"], table["longitude"]))
        predicted = np.zeros((len(cells), field.shape[-1]))
        for row, corner in np.ndindex(cells.shape):
            heights = self.heights[:, cell := cells[row, corner]]
            order, height = np.argsort(heights), table["height"][row]
            column = [np.interp(height, heights[order], it[order]) for it in field[:, cell].T]
            predicted[row] += weights[row, corner] * np.array(column)
        return predicted

    def analyse(
        self, field: Any, predicted: Any, table: Mapping[str, Any], radii: Any, cells: Any
    ) -> np.ndarray:
        """The analysis of some cells' columns. `radii` are horizontal and then vertical."""
        places, count = vectors(table["latitude"], table["longitude"]), field.shape[-1]
        anomalies = predicted - predicted.mean(axis=1, keepdims=True)
        misses, analysis = table["value"] - predicted.mean(axis=1), field[:, cells].astype(float)
        for number, cell in enumerate(cells):
            chords = np.linalg.norm(places - self.points[cell], axis=1)
            across = 2 * self.radius_m * np.arcsin(chords / 2) / radii[0]
            for level, height in enumerate(self.heights[:, cell]):
                distances = np.hypot(across, (table["height"] - height) / radii[1])
                if not len(near := np.flatnonzero(distances < 1)):
                    continue
                weighed = anomalies[near].T * taper(distances[near]) / table["variance"][near]
                roots, axes = np.linalg.eigh(
                    (count - 1) * np.eye(count) + weighed @ anomalies[near]
                )
                shift = (axes / roots) @ axes.T @ weighed @ misses[near]
                transform = (axes * np.sqrt((count - 1) / roots)) @ axes.T + shift[:, None]
                old = analysis[level, number]
                analysis[level, number] = old.mean() + (old - old.mean()) @ transform
        return analysis


def taper(distance: np.ndarray) -> np.ndarray:
    """Gaspari and Cohn's, which reaches zero at a distance of 1."""
    r = np.maximum(2 * distance, 1e-12)
    near = np.polyval([-1 / 4, 1 / 2, 5 / 8, -5 / 3, 0, 1], r)
    far = np.polyval([1 / 12, -1 / 2, 5 / 8, 5 / 3, -5, 4], r) - 2 / (3 * r)
    return np.where(r < 1, near, np.where(r < 2, np.maximum(far, 0), 0))


def nodes_seconds(cluster: Any) -> float:
    nodes = [psutil.Process(it.pid) for it in cluster.nodes]
    return sum(sum(it.cpu_times()[:4]) for it in nodes)


def analyses(grid: Any, places: Any, options: Any) -> dict[str, Any]:
    """Runs some analyses of storms that cover a share of the domain."""
    random, began = np.random.default_rng(1), time.perf_counter()
    kinds = {"t": Kind("t", options.radius, 3e3, outlier=None)}
    fields = ["t", *(f"other_{number}" for number in range(1, options.fields))]
    model = letkf(options.members, fields=fields, dtype="f4", kinds=kinds, grid=grid)
    found: dict[str, Any] = {"filter_s": round(time.perf_counter() - began, 1)}
    members = random.standard_normal((*grid.shape, options.members), "f4")
    table = dict(zip(("latitude", "longitude"), places, strict=True))
    count = len(places[0])
    table |= {"height": random.uniform(1000, 1000 * options.levels - 500, count)}
    table |= {"variance": np.ones(count), "kind": np.zeros(count, "i4")}
    with stratus.LocalCluster(nodes=options.nodes, threads=options.threads) as cluster:
        sim = cluster.simulation("bench", model, dict.fromkeys(fields, members), grid=grid)
        clock, processors = [], []
        for iteration in range(1, options.analyses + 1):
            table["value"] = random.normal(size=count)
            began, used = time.perf_counter(), nodes_seconds(cluster) + time.process_time()
            sim.observe(table, id=str(iteration))
            sim.run(iteration)
            clock.append(round(time.perf_counter() - began, 2))
            processors.append(round(nodes_seconds(cluster) + time.process_time() - used, 2))
        used_rows = sim.statistics()["count"].values
        assert (used_rows == count).all(), used_rows
        nodes_mib = sum(psutil.Process(it.pid).memory_info().rss for it in cluster.nodes) >> 20
    return found | {"analysis_s": clock, "processor_s": processors, "nodes_mib": nodes_mib}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--columns", type=int, default=230_000)
    parser.add_argument("--levels", type=int, default=4)
    parser.add_argument("--members", type=int, default=20)
    parser.add_argument("--fields", type=int, default=1)
    parser.add_argument("--radius", type=float, default=18e3)
    parser.add_argument("--cover", type=float, default=0.2, help="the share of observed columns")
    parser.add_argument("--analyses", type=int, default=4, help="0 times only the mesh")
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--threads", type=int, default=1)
    options, random = parser.parse_args(), np.random.default_rng(0)
    y, x = hexagons(options.columns, random)

    def heights(y: np.ndarray, x: np.ndarray) -> np.ndarray:
        ground = 250 + 250 * np.sin(y / 9e4) * np.cos(x / 7e4)
        return np.add.outer(1000.0 * np.arange(options.levels), ground)

    centres, levels = on_sphere(y, x), heights(y, x)
    before_mib, began = psutil.Process().memory_info().rss >> 20, time.perf_counter()
    mesh = stratus.Mesh(*centres, levels=levels)
    found: dict[str, Any] = {"columns": len(y), "mesh_s": round(time.perf_counter() - began, 1)}
    letkf(options.members, kinds={"t": Kind("u", options.radius, 3e3)}, grid=mesh)
    found["ready_s"] = round(time.perf_counter() - began, 1)
    found["mesh_mib"] = (resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10) - before_mib
    found["empty"] = round(1 - len(y) / np.prod(mesh._layout.shape), 3)
    if options.analyses:
        side_m = SPACING_M * 0.75**0.25
        rows = round((len(y) / 1.6) ** 0.5)
        shape = options.levels, rows, len(y) // rows
        row, column = (np.indices(shape[1:]).T - np.divide(shape[1:], 2)).T * side_m
        grid = stratus.Grid.around(
            38, -97, shape=shape, spacing=side_m, levels=heights(row, column)
        )
        # One row for each column of an oblong that lies within both.
        count = int(options.cover * len(y))
        half = (count / 2) ** 0.5 * side_m / 2
        places = on_sphere(*(random.uniform(-n, n, count) * half for n in (1, 2)))
        found["grid"], found["mesh"] = (analyses(it, places, options) for it in (grid, mesh))
        for cost in "analysis_s", "processor_s":
            medians = [np.median(found[it][cost][1:]) for it in ("mesh", "grid")]
            found[cost.replace("_s", "_ratio")] = round(medians[0] / medians[1], 2)
    print(json.dumps(found))


if __name__ == "__main__":
    main()
