"""Winds across the edges between cells, as MPAS and ICON keep them."""

from typing import NamedTuple

import numpy as np

from stratus.mesh import sphere

#: Added to each cell's normal equations, so that a cell with a single known edge has a solution.
_RIDGE = 1e-12


class Edges(NamedTuple):
    """The two cells of each edge, with -1 beyond the mesh."""

    cells: np.ndarray
    #: The direction in which each edge's wind counts. Without them, it is towards the second cell.
    normals: np.ndarray | None = None


class EdgeWinds:
    """Turns the eastward and northward winds of cells into winds across edges, and back.

    Arrays of winds have a row for each level. `degrees` are the cells' centres.
    """

    def __init__(self, edges: Edges, degrees: np.ndarray) -> None:
        is_real, self._count = edges.cells >= 0, len(degrees)
        self._cells, self.is_inner = np.maximum(edges.cells, 0).T, is_real[:, 0] & is_real[:, 1]
        if (normals := edges.normals) is None:
            first, second = sphere.unit_vectors(degrees)[self._cells]
            normals = sphere.normalised((second - first) * self.is_inner[:, None])
        #: What each of an edge's two cells has of its normal, eastward and northward.
        self._east, self._north = (
            (direction[self._cells] * normals).sum(axis=-1) * is_real.T
            for direction in sphere.east_and_north(degrees)
        )

    def across(self, east: np.ndarray, north: np.ndarray) -> np.ndarray:
        """The mean of each edge's two cells, along its normal. The outermost edges get zero."""
        winds = np.zeros((len(east), len(self.is_inner)))
        for row, u, v in zip(winds, east, north, strict=True):
            if u.any() or v.any():
                both = self._east * u[self._cells] + self._north * v[self._cells]
                row[:] = np.where(self.is_inner, (both[0] + both[1]) / 2, 0)
        return winds

    def at_centres(self, across: np.ndarray, is_northward: bool) -> np.ndarray:
        """One component of the wind that fits each cell's edges best."""
        wanted, other = (self._north, self._east) if is_northward else (self._east, self._north)
        own, shared, rest = map(self._by_cell, (wanted * wanted, wanted * other, other * other))
        own, rest = own + _RIDGE, rest + _RIDGE
        weights = rest[self._cells] * wanted - shared[self._cells] * other
        weights /= (own * rest - shared * shared)[self._cells]
        return np.array([self._by_cell(np.where(weights, weights * row, 0)) for row in across])

    def _by_cell(self, values: np.ndarray) -> np.ndarray:
        return np.bincount(self._cells.ravel(), values.ravel(), self._count)
