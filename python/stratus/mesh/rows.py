"""Where observations lie on a mesh: each one's triangle, and its level in each corner's column."""

from typing import TYPE_CHECKING, Any, NamedTuple, Self

import numpy as np

from stratus.errors import InvalidError
from stratus.mesh import sphere
from stratus.model.vectors import member_names
from stratus.units import in_units

if TYPE_CHECKING:
    from stratus.mesh.definition import Mesh

#: A longitude beyond this is a code for a missing value, such as -999.
MAX_LONGITUDE = 720
#: The y and x of a place that is off the mesh. No model takes a row that is so far outside.
OFF_THE_MESH = -1024.0


def hidden_fields(mesh: "Mesh") -> dict[str, str]:
    """The fields that the client adds to each row.

    They are its unit vector and vertical coordinate; the rows and columns from its slot to each
    corner, but for the first if the row is kept there; and each one's weight and shift in z.
    """
    return dict.fromkeys(("_mesh_x", "_mesh_y", "_mesh_z", "_mesh_level"), "f8") | {
        "_mesh_offsets": "(6,)i4" if mesh._at_nearest else "(4,)i4",
        "_mesh_weights": "(3,)f8",
        "_mesh_shifts": "(3,)f8",
    }


class Located(NamedTuple):
    """Some places, each with the cells at its triangle's corners, nearest first."""

    points: np.ndarray
    corners: np.ndarray
    #: The nearest cell. It is often no corner of an obtuse triangle, such as ICON's centres form.
    nearest: np.ndarray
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
        cells = np.frombuffer(corners, "u4").reshape(-1, 4)
        is_inside = is_known & shares.any(axis=1)
        return cls(points, cells[:, :3], cells[:, 3], shares, is_known, is_inside)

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
    home = mesh._layout.slots[places.nearest].astype("i4") if mesh._at_nearest else slots[:, 0]
    position = np.where(places.is_inside[:, None], home, OFF_THE_MESH)
    position[~places.is_known] = np.nan
    found = dict(zip(("y", "x"), position.T, strict=True))
    level, own = np.zeros(len(slots)) if len(mesh.shape) == 1 else level, np.zeros((len(slots), 3))
    if len(mesh.shape) == 2:
        is_in_cells, top = level is None, mesh.shape[0] - 1
        level, own = corner_levels(mesh, places, level, z)
        edge = (between := places.blend(own)).clip(0, top)
        # Rounding must not put a row on the first or the last level beyond it.
        is_within = abs(between - edge) < 1e-4
        if mesh._at_nearest and mesh.heights is not None and not is_in_cells:
            column = places._replace(corners=places.nearest[:, None])
            edge = np.where(is_within, column.levels_of(mesh.heights, level)[:, 0], edge)
            edge = edge.clip(0, top)
        found["z"], own = np.where(is_within, edge, between), own.clip(0, top) - edge[:, None]
    offsets = (slots - home[:, None]).reshape(-1, 6)[:, 0 if mesh._at_nearest else 2 :]
    names = [it for field in hidden_fields(mesh).items() for it in member_names(*field)]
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
