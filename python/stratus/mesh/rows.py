"""Where observations lie on a mesh: each one's triangle, and its level in each corner's column."""

from typing import TYPE_CHECKING, Any, NamedTuple, Self

import numpy as np

from stratus.errors import InvalidError
from stratus.mesh import sphere
from stratus.model.vectors import member_names
from stratus.units import in_units

if TYPE_CHECKING:
    from stratus.mesh.definition import Mesh

#: The fields that the client adds to each row: its unit vector and vertical coordinate; the rows
#: and columns from its slot to two other corners; each corner's weight; and each one's shift in z.
HIDDEN_OBSERVATION = dict.fromkeys(("_mesh_x", "_mesh_y", "_mesh_z", "_mesh_level"), "f8") | {
    "_mesh_offsets": "(4,)i4",
    "_mesh_weights": "(3,)f8",
    "_mesh_shifts": "(3,)f8",
}
#: A longitude beyond this is a code for a missing value, such as -999.
MAX_LONGITUDE = 720
#: The y and x of a place that is off the mesh. No model takes a row that is so far outside.
OFF_THE_MESH = -1024.0


class Located(NamedTuple):
    """Some places, each with the cells at its triangle's corners, nearest first."""

    points: np.ndarray
    corners: np.ndarray
    weights: np.ndarray
    is_known: np.ndarray
    is_inside: np.ndarray

    @classmethod
    def on(cls, mesh: "Mesh", latitude: Any, longitude: Any) -> Self:
        north = in_units("latitude", latitude, "degrees").reshape(-1)
        east = in_units("longitude", longitude, "degrees").reshape(-1)
        if north.shape != east.shape:
            raise InvalidError(f"There are {north.size} latitudes, but {east.size} longitudes.")
        is_known = (abs(north) <= 90) & (abs(east) <= MAX_LONGITUDE)
        points = sphere.unit_vectors(sphere.rounded(*np.where(is_known, [north, east], 0)))
        corners, weights = mesh._layout.centres.locate(points)
        shares = np.frombuffer(weights).reshape(-1, 3)
        cells = np.frombuffer(corners, "u4").reshape(-1, 3)
        return cls(points, cells, shares, is_known, is_known & shares.any(axis=1))

    def levels_of(self, field: np.ndarray, values: np.ndarray) -> np.ndarray:
        """The z at which each corner's column has its place's value. It extends the end layers."""
        below, sign = np.zeros(self.corners.shape, int), np.sign(field[1, 0] - field[0, 0])
        values = values[:, None]
        for bit in reversed(range((len(field) - 2).bit_length())):
            higher = np.minimum(below + (1 << bit), len(field) - 2)
            below = np.where(sign * field[higher, self.corners] <= sign * values, higher, below)
        low, high = field[below, self.corners], field[below + 1, self.corners]
        return below + (values - low) / (high - low)

    def values_at(self, field: np.ndarray, z: np.ndarray) -> np.ndarray:
        """The inverse of `levels_of`, for each corner."""
        below = np.nan_to_num(z).clip(0, len(field) - 2).astype(int)
        low, high = field[below, self.corners], field[below + 1, self.corners]
        return low + (z - below) * (high - low)

    def blend(self, at_corners: np.ndarray) -> np.ndarray:
        """The weighted mean of three values for each place. If they are equal, it is exact."""
        first, second, third = at_corners.T
        with np.errstate(invalid="ignore"):
            rest = self.weights[:, 1] * (second - first) + self.weights[:, 2] * (third - first)
        return first + rest


def columns(
    mesh: "Mesh", latitude: Any, longitude: Any, level: Any = None, z: Any = None
) -> dict[str, np.ndarray]:
    """The position and the hidden fields of each row. It has a `level`, or else a `z` in cells."""
    places = Located.on(mesh, latitude, longitude)
    slots = mesh._layout.slots[places.corners].astype("i4")
    position = np.where(places.is_inside[:, None], slots[:, 0], OFF_THE_MESH)
    position[~places.is_known] = np.nan
    found = dict(zip(("y", "x"), position.T, strict=True))
    level, own = np.zeros(len(slots)) if len(mesh.shape) == 1 else level, np.zeros((len(slots), 3))
    if len(mesh.shape) == 2:
        level, own = corner_levels(mesh, places, level, z)
        found["z"], top = places.blend(own), mesh.shape[0] - 1
        # Rounding must not put a row on the first or the last level beyond it.
        edge = found["z"].clip(0, top)
        found["z"] = np.where(abs(found["z"] - edge) < 1e-4, edge, found["z"])
        own = own.clip(0, top) - edge[:, None]
    offsets = (slots[:, 1:] - slots[:, :1]).reshape(-1, 4)
    names = [it for field in HIDDEN_OBSERVATION.items() for it in member_names(*field)]
    hidden = [*places.points.T, level, *offsets.T, *places.weights.T, *own.T]
    return found | {
        name: np.nan_to_num(it, posinf=0, neginf=0) for name, it in zip(names, hidden, strict=True)
    }


def corner_levels(
    mesh: "Mesh", places: Located, level: Any, z: Any
) -> tuple[np.ndarray, np.ndarray]:
    """Each place's vertical coordinate, and the z at which each corner's column has that.

    The end layers are extended.
    """
    name = "level" if mesh.vertical else "height"
    if level is None and z is None:
        raise InvalidError(f"This mesh has levels, so each row needs a `{name}`, or `z` in cells.")
    values = mesh.heights
    if values is None:
        values = np.broadcast_to(np.array(mesh.levels)[:, None], mesh.shape)
    units = mesh.vertical.get("units", "1") if mesh.vertical else "m"
    given = in_units("z", z, "1") if level is None else in_units(name, level, units)
    if given.shape != (len(places.points),):
        raise InvalidError(f"There are {len(places.points)} places, but {given.size} levels.")
    if level is not None:
        return given, places.levels_of(values, given)
    own = np.repeat(given[:, None], 3, axis=1)
    return places.blend(places.values_at(values, own)), own
