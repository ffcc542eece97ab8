"""A mesh as the pixels of a map, which takes no longer to draw for millions of cells."""

import math
from typing import NamedTuple, Self

import numpy as np

from stratus import native
from stratus.errors import InvalidError
from stratus.mesh import sphere

#: The pixels along the longer side.
PIXELS = 900


class Raster(NamedTuple):
    """The coordinates of the rows and the columns, and each pixel's cell, or -1 off the mesh."""

    latitudes: np.ndarray
    longitudes: np.ndarray
    cells: np.ndarray
    #: How much longer a degree of latitude is drawn than one of longitude.
    aspect: float

    @classmethod
    def of(cls, latitude: np.ndarray, longitude: np.ndarray) -> Self:
        if len(latitude) < 3:
            raise InvalidError(f"A map needs three cells or more, and not {len(latitude)}.")
        # A region that crosses the date line is drawn in one piece.
        east = longitude % 360 if np.ptp(longitude % 360) < np.ptp(longitude) - 30 else longitude
        is_global = np.ptp(east) > 300
        aspect = 1 if is_global else 1 / math.cos(math.radians(np.median(latitude)))
        sides = np.array([np.ptp(latitude) * aspect, np.ptp(east)])
        rows, columns = (
            np.linspace(it.min(), it.max(), int(count) + 2)
            for it, count in zip((latitude, east), PIXELS * sides / sides.max(), strict=True)
        )
        pixels = (it.ravel() for it in np.meshgrid(rows, columns, indexing="ij"))
        centres = native.Centres(sphere.unit_vectors(sphere.rounded(latitude, longitude)))
        found, weights = centres.locate(sphere.unit_vectors(sphere.rounded(*pixels)))
        is_inside = np.frombuffer(weights).reshape(-1, 3).any(axis=1)
        cells = np.where(is_inside, np.frombuffer(found, "i4")[3::4], -1)
        return cls(rows, columns, cells.reshape(len(rows), len(columns)), aspect)

    def of_cells(self, values: np.ndarray) -> np.ndarray:
        """The image of a value for each cell, with NaN off the mesh."""
        return np.where(self.cells < 0, np.nan, values[self.cells])
