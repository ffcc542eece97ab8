"""Small ensembles in the layouts of MPAS and ICON, on meshes that are made here with SciPy."""

import functools
import itertools
from dataclasses import dataclass

import numpy as np
import xarray as xr
from scipy.spatial import ConvexHull, Delaunay

from bench.meshes import EARTH_M, SPACING_M, Independent, hexagons, on_sphere, vectors
from stratus.models import Kind, letkf

MEMBERS, LEVELS = 6, 5


def degrees(points):
    x, y, z = points.T
    return np.degrees(np.arctan2(z, np.hypot(x, y))), np.degrees(np.arctan2(y, x))


def unit(points):
    return points / np.linalg.norm(points, axis=-1, keepdims=True)


def east_and_north(points):
    east = unit(np.cross([0, 0, 1], points))
    return east, np.cross(points, east)


@dataclass
class Ensemble:
    """`fields` are by level, cell and member. `edges` has two cells each, and -1 for none."""

    points: np.ndarray
    interfaces: np.ndarray
    edges: np.ndarray
    normals: np.ndarray
    spacing_m: float
    #: The names of the temperature, the two winds at the centres, and the wind across edges.
    names: tuple[str, ...]
    dimension: str

    def __post_init__(self):
        random, count = np.random.default_rng(0), len(self.points)
        self.heights = (self.interfaces[1:] + self.interfaces[:-1]) / 2
        shared = random.normal(size=(3, LEVELS, 1, MEMBERS))
        own = shared + random.normal(size=(3, LEVELS, count, MEMBERS))
        self.fields = dict(zip(self.names, own, strict=False))
        self.across = random.normal(size=(LEVELS, len(self.edges), MEMBERS))
        self.w = random.normal(size=(LEVELS + 1, count, MEMBERS))
        self.surface = random.normal(size=(count, MEMBERS))
        self.radii = 3.2 * self.spacing_m, 1500.0

    def write(self, folder, edit=lambda dataset, number: dataset):
        """Each member's file, and the arguments of `MemberFiles` for them."""
        folder.mkdir(exist_ok=True)
        paths = [folder / f"member-{number}.nc" for number in range(MEMBERS)]
        for number, path in enumerate(paths):
            edit(self.dataset(number), number).to_netcdf(path)
        if self.dimension == "nCells":
            return paths, None
        self._icon_grid().to_netcdf(folder / "grid.nc")
        return paths, folder / "grid.nc"

    def dataset(self, number):
        values = {name: it[None, ..., number] for name, it in self.fields.items()}
        across, w = self.across[None, ..., number], self.w[None, ..., number]
        if self.dimension != "nCells":
            variables = {k: (("time", "height", "ncells"), v) for k, v in values.items()}
            variables["vn"] = ("time", "height", "ncells_2"), across
            variables["w"] = ("time", "height_2", "ncells"), w
            variables["z_ifc"] = ("height_2", "ncells"), self.interfaces
            variables["surface"] = ("time", "ncells"), self.surface[None, :, number]
            labels = {"time": [0.0], "height": np.arange(1.0, LEVELS + 1)}
            return xr.Dataset(variables, labels, {"uuidOfHGrid": "made-up"})
        along = "Time", "nCells", "nVertLevels"
        variables = {name: (along, it.swapaxes(1, 2)) for name, it in values.items()}
        latitude, longitude = np.radians(degrees(self.points))
        variables |= {
            "u": (("Time", "nEdges", "nVertLevels"), across.swapaxes(1, 2)),
            "w": (("Time", "nCells", "nVertLevelsP1"), w.swapaxes(1, 2)),
            "surface": (along[:2], self.surface[None, :, number]),
            "latCell": ("nCells", latitude, {"units": "rad"}),
            "lonCell": ("nCells", longitude % (2 * np.pi), {"units": "rad"}),
            "zgrid": (("nCells", "nVertLevelsP1"), self.interfaces.T, {"units": "m MSL"}),
            "cellsOnEdge": (("nEdges", "TWO"), self.edges.astype("i4") + 1),
            "xtime": ("Time", [b"2026-05-20_20:00:00"]),
        }
        return xr.Dataset(variables, attrs={"on_a_sphere": "YES", "sphere_radius": EARTH_M})

    def _icon_grid(self):
        middles = unit(self.points[self.edges].sum(axis=1))
        variables = {"adjacent_cell_of_edge": (("nc", "edge"), self.edges.T.astype("i4") + 1)}
        for letter, name, points in ("c", "cell", self.points), ("e", "edge", middles):
            for axis, values in zip(("lat", "lon"), np.radians(degrees(points)), strict=True):
                variables[letter + axis] = name, values, {"units": "radian"}
        for name, axis in zip(("zonal", "meridional"), east_and_north(middles), strict=True):
            variables[f"{name}_normal_primal_edge"] = "edge", (axis * self.normals).sum(axis=1)
        return xr.Dataset(variables, attrs={"uuidOfHGrid": "made-up", "semi_major_axis": EARTH_M})

    def read(self, paths, name):
        """A variable of all members, with the levels first and the members last."""
        values = np.stack([xr.load_dataset(path)[name].values[0] for path in paths], axis=-1)
        return values.swapaxes(0, 1) if self.dimension == "nCells" and values.ndim == 3 else values

    def filter(self, grid, fields=None):
        kinds = {"t": Kind(self.names[0], *self.radii, outlier=None)}
        return letkf(MEMBERS, fields=fields or self.names[:3], kinds=kinds, grid=grid)

    def table(self, count=40, seed=1):
        """Rows in the middle third of the mesh, so that some cells are beyond their reach."""
        random = np.random.default_rng(seed)
        nearest = np.argsort(-self.points @ unit(self.points[:50].sum(axis=0)))
        centres = self.points[random.choice(nearest[: len(nearest) // 12], count)]
        moved = centres + random.normal(size=(count, 3)) * 0.3 * self.spacing_m / EARTH_M
        table = dict(zip(("latitude", "longitude"), degrees(moved), strict=True))
        table |= {"height": random.uniform(900, 4000, count), "value": random.normal(size=count)}
        return table | {"variance": random.uniform(0.5, 2, count), "kind": ["t"] * count}

    def expected(self, table, name):
        independent = Independent(*degrees(self.points), self.heights)
        predicted = independent.predict(self.fields[self.names[0]], table)
        cells = range(len(self.points))
        return independent.analyse(self.fields[name], predicted, table, self.radii, cells)


def _interfaces(count):
    """Over terrain so rough that neighbours differ by more than the lowest layer."""
    ground = np.random.default_rng(2).uniform(0, 700, count)
    return ground + (6000 - ground) * np.linspace(0, 1, LEVELS + 1)[:, None] ** 1.5


@functools.cache
def mpas():
    """Hexagons of a region, with edges at its outline that have one cell."""
    y, x = hexagons(500, np.random.default_rng(0))
    points, triangles = vectors(*on_sphere(y, x)), Delaunay(np.c_[y, x]).simplices
    pairs = np.stack([triangles, np.roll(triangles, 1, axis=1)], axis=-1).reshape(-1, 2)
    pairs = np.unique(np.sort(pairs, axis=1), axis=0)
    pairs = pairs[np.hypot(*np.diff([y[pairs], x[pairs]])[..., 0]) < 1.3 * SPACING_M]
    outer = np.flatnonzero(np.bincount(pairs.ravel()) < 6)
    edges = np.r_[pairs, np.c_[outer, -np.ones_like(outer)]]
    normals = unit(points[edges[:, 1]] - points[edges[:, 0]] + 1e-300) * (edges[:, 1:] >= 0)
    names = "theta", "uReconstructZonal", "uReconstructMeridional", "u"
    return Ensemble(points, _interfaces(len(points)), edges, normals, SPACING_M, names, "nCells")


@functools.cache
def icon():
    """The 1,280 triangles of a divided icosahedron. Levels count downwards."""
    corners = itertools.product((-1, 1), (-(1 + 5**0.5) / 2, (1 + 5**0.5) / 2))
    nodes = unit(np.array([np.roll([0, a, b], turn) for a, b in corners for turn in range(3)]))
    nodes = nodes @ np.linalg.qr(np.random.default_rng(0).normal(size=(3, 3)))[0]
    for _ in range(4):
        faces = ConvexHull(nodes).simplices
        pairs = np.sort(np.stack([faces, np.roll(faces, 1, axis=1)], axis=-1).reshape(-1, 2))
        sides, numbers = np.unique(pairs, axis=0, return_inverse=True)
        before, nodes = nodes, np.r_[nodes, unit(nodes[sides].sum(axis=1))]
    # As in ICON's own meshes, many sets of four, five or six centres lie on one circle.
    points = unit(before[faces].sum(axis=1))
    edges = np.argsort(numbers.ravel(), kind="stable").reshape(-1, 2) // 3
    middles = unit(points[edges].sum(axis=1))
    normals = unit(np.cross(middles, before[sides[:, 1]] - before[sides[:, 0]]))
    interfaces = _interfaces(len(points))[::-1]
    return Ensemble(points, interfaces, edges, normals, 6e5, ("temp", "u", "v", "vn"), "ncells")
