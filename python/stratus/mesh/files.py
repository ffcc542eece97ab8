"""Finds a mesh's centres, levels and edges in the layouts of MPAS, ICON and UGRID."""

import contextlib
import os
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np

from stratus.decoding import decoded
from stratus.errors import InvalidError
from stratus.folder import local_path
from stratus.mesh import sphere
from stratus.mesh.edges import Edges
from stratus.netcdf import open_netcdf, require_whole_source
from stratus.units import conversion

#: That of both MPAS and ICON.
EARTH_RADIUS_M = 6_371_229.0
ALTITUDE = {"standard_name": "altitude", "units": "m", "positive": "up"}
LEVEL_NUMBERS = {"long_name": "level", "units": "1"}
#: The attributes of a state on a mesh: a hash of its centres, and the radius of its sphere.
PLACES_ATTRIBUTE, RADIUS_ATTRIBUTE = "stratus_mesh", "sphere_radius"
#: What files that lack the centres call the dimension of the cells.
CELL_DIMENSIONS = ("nCells", "ncells", "cell", "n_face")
#: The variables with each cell's height, and whether they have the interfaces between levels.
_HEIGHTS = {"zgrid": True, "z_mc": False, "z_ifc": True, "HHL": True, "height": False}
#: How far a file's centres may be from a mesh's: this share of the finest cells, or what float32
#: does to a longitude in radians.
_TOLERANCE, _ROUNDING = 0.01, 1e-6
_HEIGHT_TOLERANCE_M = 0.1


class Contents:
    """An open NetCDF file or a Dataset."""

    def __init__(self, source: Any) -> None:
        self._variables, self._is_file = source.variables, hasattr(source, "ncattrs")
        self.attributes = self._attributes_of(source)
        sizes = {k: len(v) for k, v in source.dimensions.items()} if self._is_file else source.sizes
        self.sizes: dict[str, int] = dict(sizes)

    def __contains__(self, name: str) -> bool:
        return name in self._variables

    def __iter__(self) -> Iterator[str]:
        return iter(self._variables)

    def attributes_of(self, name: str) -> dict[str, Any]:
        return self._attributes_of(self._variables[name])

    def _attributes_of(self, owner: Any) -> dict[str, Any]:
        return {it: owner.getncattr(it) for it in owner.ncattrs()} if self._is_file else owner.attrs

    def dimensions(self, name: str) -> list[str]:
        """A variable's dimensions, without those of length 1, such as its time."""
        variable = self._variables[name]
        own = variable.dimensions if self._is_file else variable.dims
        return [it for it in own if self.sizes[it] != 1]

    def values(self, name: str, last: str | None = None) -> np.ndarray:
        """A variable as float64, with NaN where it is missing. The dimension `last` is last."""
        if name not in self:
            raise ValueError(f"it has no variable {name}")
        variable = self._variables[name]
        values = variable[...] if self._is_file else decoded(name, variable)
        values = np.ma.filled(values.astype("f8", copy=False), np.nan).squeeze()
        return (
            values if last is None else np.moveaxis(values, self.dimensions(name).index(last), -1)
        )


class Places(NamedTuple):
    """The centres that a file gives, as from `sphere.rounded`, and what it calls them."""

    dimension: str
    degrees: np.ndarray
    names: str


class Found(NamedTuple):
    """What some files say of a mesh."""

    dimension: str
    degrees: np.ndarray
    radius: float
    levels: np.ndarray | None
    vertical: dict[str, str] | None
    edges: Edges | None
    marks: dict[str, str]


class Cells(NamedTuple):
    """What a file or a Dataset is compared with. Its cells must be these, in this order."""

    degrees: np.ndarray
    marks: Mapping[str, str]
    #: That of the finest cells, in radians.
    spacing: float = 0.0
    level_count: int = 0
    #: The heights by level and cell; or each level's coordinate, unless levels are only numbered.
    levels: np.ndarray | None = None

    def check(self, contents: Contents) -> str:
        """Returns the dimension of a file's cells. Raises `ValueError` if they are other cells."""
        dimension = dimension_of(contents, len(self.degrees))
        for name, own in marks_of(contents).items():
            if self.marks.get(name, own) != own:
                raise ValueError(
                    f"its {name} is not the mesh's, so its cells or their order differ"
                )
        if places := places_of(contents):
            self.check_degrees(places.degrees, places.names)
        if self.level_count:
            self._check_levels(contents, dimension)
        return dimension

    def check_degrees(self, degrees: np.ndarray, names: str = "centres") -> None:
        """The same for the centres alone."""
        if np.array_equal(*(both := (degrees, self.degrees))):
            return
        own, wanted = map(sphere.unit_vectors, both)
        limit = max(_TOLERANCE * self.spacing, _ROUNDING)
        if own.shape != wanted.shape:
            raise ValueError(f"it has {len(own):,} cells, but the mesh has {len(wanted):,}")
        if (is_near := (abs(own - wanted) <= limit).all(axis=1)).all():
            return
        is_shuffled = (abs(np.sort(own, axis=0) - np.sort(wanted, axis=0)) <= limit).all()
        cause = "has its cells in another order" if is_shuffled else "is of another mesh"
        cell = is_near.argmin()
        here, there = (f"{it[cell, 0]:.4f} N, {it[cell, 1]:.4f} E" for it in both)
        raise ValueError(
            f"it {cause}: its {names} put cell {cell} at {here}, but the mesh has it at {there}"
        )

    def _check_levels(self, contents: Contents, dimension: str) -> None:
        wanted = self.levels
        by_column = wanted is not None and wanted.ndim == 2
        if (
            wanted is not None
            and by_column
            and (own := heights_of(contents, dimension)) is not None
        ):
            if own.shape != wanted.shape or not abs(own - wanted).max() <= _HEIGHT_TOLERANCE_M:
                raise ValueError("its heights are not the mesh's, which a simulation keeps")
            return
        name = _level_dimension(contents, dimension)
        if name is None or name not in contents or contents.sizes[name] != self.level_count:
            return
        own = contents.values(name)
        if wanted is not None and not by_column and not np.allclose(own, wanted, 1e-6, 0):
            raise ValueError(f"its {name} is not the mesh's, which is {wanted}")
        units = contents.attributes_of(name).get("units", "1")
        if (wanted is None or by_column) and units == "1" and (np.diff(own) <= 0).any():
            raise ValueError(f"its levels are not in the mesh's order. Sort {name} back")


def has_places(contents: Contents) -> bool:
    """Whether a file or a Dataset is of a mesh, and says where its cells are."""
    is_labelled = PLACES_ATTRIBUTE in contents.attributes or _topology(contents) is not None
    is_along = any(
        it in contents and len(contents.dimensions(it)) == 1 for it in ("latCell", "clat")
    )
    return is_labelled or is_along


def is_of_a_mesh(contents: Contents) -> bool:
    """Whether a file's variables lie along the cells of a mesh."""
    return has_places(contents) or any(it in contents.sizes for it in CELL_DIMENSIONS)


def dimension_of(contents: Contents, count: int) -> str:
    """The dimension of a file's cells. Raises `ValueError` unless there are this many."""
    centres = (it for it in ("latCell", "clat", "latitude") if it in contents)
    named = [own[0] for it in centres if len(own := contents.dimensions(it)) == 1]
    named = named or [it for it in CELL_DIMENSIONS if it in contents.sizes]
    # ICON numbers its dimensions in the order in which it meets them, so ncells may be the edges.
    others = [it for it in contents.sizes if not named or it.startswith("ncells_")]
    for name in (it for it in (*named, *others) if contents.sizes[it] == count):
        return name
    found = f"{contents.sizes[named[0]]:,} cells along {named[0]}" if named else contents.sizes
    raise ValueError(f"it has {found}, but the mesh has {count:,} cells")


def read(sources: Sequence[Any]) -> Found:
    """Each part of a mesh, from the first of these paths or Datasets that has it."""
    places, radius = None, EARTH_RADIUS_M
    for source in sources:
        with opened(source) as contents:
            if places := places_of(contents):
                radius = _radius(contents)
                break
    if places is None:
        names = " or ".join(str(it) for it in sources if isinstance(it, str | os.PathLike))
        raise InvalidError(
            f"{names or 'The Dataset'} does not say where its cells are: it has neither latCell, "
            "nor clat, nor a UGRID topology. Give the mesh's own file too, as `grid=`."
        )
    heights, levels, vertical, edges, marks = None, None, None, None, dict[str, str]()
    for source in sources:
        with opened(source) as contents:
            dimension = Cells(places.degrees, marks).check(contents)
            marks = marks_of(contents) | marks
            edges = edges or edges_of(contents, places.degrees)
            heights = heights_of(contents, dimension) if heights is None else heights
            if levels is None:
                levels, vertical = _levels(contents, dimension)
    if heights is not None:
        levels, vertical = heights, None
    return Found(places.dimension, places.degrees, radius, levels, vertical, edges, marks)


@contextlib.contextmanager
def opened(source: Any) -> Iterator[Contents]:
    """A path or a Dataset. Any error about it names it."""
    is_path = isinstance(source, str | os.PathLike)
    if not (is_path or hasattr(source, "data_vars")):
        raise InvalidError(f"A mesh is read from paths or Datasets, and not from {source!r:.60}.")
    try:
        if not is_path:
            require_whole_source(source)
            yield Contents(source)
        elif "://" in os.fspath(source) or local_path(source).is_dir():
            from stratus.client.stores import open_store

            yield Contents(open_store(source))
        else:
            with open_netcdf(local_path(source)) as file:
                yield Contents(file)
    except (OSError, RuntimeError, ValueError) as error:
        name = source if is_path else "The Dataset"
        raise InvalidError(f"{name}: {str(error).rstrip('.')}.") from error


def places_of(contents: Contents) -> Places | None:
    """The centres, if the file has them."""
    is_spherical = str(contents.attributes.get("on_a_sphere", "YES")).strip().upper() == "YES"
    if not is_spherical or int(contents.attributes.get("grid_geometry", 1)) != 1:
        raise ValueError("its mesh lies on a plane, and only meshes on a sphere are supported")
    pairs = [("latCell", "lonCell", "rad"), ("clat", "clon", "rad")]
    if PLACES_ATTRIBUTE in contents.attributes or (topology := _topology(contents)) is None:
        pairs.append(("latitude", "longitude", "deg"))
    elif "face_coordinates" in topology:
        pairs.append((*_north_and_east(contents, topology["face_coordinates"]), "deg"))
    else:
        return _centroids(contents, topology)
    for north, east, units in pairs:
        if north in contents and east in contents and len(own := contents.dimensions(north)) == 1:
            degrees = [_degrees(contents, it, units) for it in (north, east)]
            return Places(own[0], sphere.rounded(*degrees), f"{north} and {east}")
    return None


def marks_of(contents: Contents) -> dict[str, str]:
    """What tells meshes apart in files that lack the centres."""
    marks = {key: str(it) for key, it in contents.attributes.items() if key == "uuidOfHGrid"}
    if "indexToCellID" in contents:
        marks["indexToCellID"] = sphere.digest_of(contents.values("indexToCellID"))
    return marks


def heights_of(contents: Contents, dimension: str) -> np.ndarray | None:
    """The height of the middle of each level, by level and cell."""
    for name, has_interfaces in _HEIGHTS.items():
        if name in contents and len(own := contents.dimensions(name)) == 2 and dimension in own:
            heights = contents.values(name, dimension)
            if has_interfaces:
                heights = heights[1:] + heights[:-1]
                heights /= 2
            return heights if len(heights) > 1 else None
    return None


def vertical_of(attributes: Mapping[str, Any]) -> dict[str, str] | None:
    """The meaning of a vertical coordinate, or `None` if it is the height above sea level."""
    if attributes.get("standard_name") == "altitude" and attributes.get("units") == "m":
        return None
    kept = "standard_name", "long_name", "units", "positive"
    return {key: str(attributes[key]) for key in kept if key in attributes} or LEVEL_NUMBERS


def edges_of(contents: Contents, degrees: np.ndarray) -> Edges | None:
    """The cells of each edge, and ICON's normals."""
    name = next((it for it in ("cellsOnEdge", "adjacent_cell_of_edge") if it in contents), None)
    if name is None:
        return None
    cells = np.nan_to_num(contents.values(name)).astype("i4") - 1
    cells = cells if name == "cellsOnEdge" else cells.T
    if cells.ndim != 2 or cells.shape[1] != 2 or cells.max() > len(degrees):
        raise ValueError(f"its {name} does not name two of its cells for each edge")
    # MPAS may give the number after the last cell's for one that is beyond the mesh.
    cells = np.where((cells < 0) | (cells == len(degrees)), -1, cells)
    if name == "cellsOnEdge":
        return Edges(cells)
    at = sphere.rounded(*(_degrees(contents, it, "rad") for it in ("elat", "elon")))
    east, north = sphere.east_and_north(at)
    zonal, meridional = (
        contents.values(f"{it}_normal_primal_edge")[:, None] for it in ("zonal", "meridional")
    )
    return Edges(cells, zonal * east + meridional * north)


def _levels(contents: Contents, dimension: str) -> tuple[np.ndarray | None, dict[str, str] | None]:
    """The coordinate of a file's levels and its meaning. Without units, levels count from 0."""
    if (name := _level_dimension(contents, dimension)) is None:
        return None, None
    attributes = contents.attributes_of(name) if name in contents else {}
    units = attributes.get("units", "1")
    is_own = attributes and PLACES_ATTRIBUTE in contents.attributes
    if is_own or conversion(units, "m") or conversion(units, "Pa"):
        return contents.values(name), vertical_of(attributes)
    return np.arange(float(contents.sizes[name])), LEVEL_NUMBERS


def _level_dimension(contents: Contents, cells: str) -> str | None:
    """The dimension of the levels on which most of a file's fields lie."""
    if cells == "nCells" and PLACES_ATTRIBUTE not in contents.attributes:
        return "nVertLevels" if contents.sizes.get("nVertLevels", 0) > 1 else None
    counts = Counter[str]()
    for name in contents:
        own = [it for it in contents.dimensions(name) if not _is_no_level(it)]
        is_of_mesh = name.endswith(("_bnds", "_vertices", "_connectivity"))
        if cells in own and len(own) == 2 and not is_of_mesh:
            counts.update(it for it in own if "cf_role" not in contents.attributes_of(name))
    del counts[cells]
    sizes = {contents.sizes[it] for it in counts}
    # A dimension that is one longer than another has the interfaces between those levels.
    return next((it for it, _ in counts.most_common() if contents.sizes[it] - 1 not in sizes), None)


def _is_no_level(dimension: str) -> bool:
    of_cells = "nv", "ne", "no", "nc", "vertices", "two", "cart"
    return dimension.lower().startswith(("time", "member", "iteration")) or dimension in of_cells


def _radius(contents: Contents) -> float:
    """MPAS's meshes have a radius of 1 until they are given their terrain."""
    stated = (contents.attributes.get(it) for it in (RADIUS_ATTRIBUTE, "semi_major_axis"))
    return next((float(it) for it in stated if it and float(it) > 1), EARTH_RADIUS_M)


def _degrees(contents: Contents, name: str, default: str) -> np.ndarray:
    values = contents.values(name)
    units = str(contents.attributes_of(name).get("units", default)).lower()
    if not units.startswith(("deg", "rad")):
        raise ValueError(f"its {name} is in {units}, and only meshes on a sphere are supported")
    return np.degrees(values) if units.startswith("rad") else values


def _topology(contents: Contents) -> dict[str, Any] | None:
    """The attributes of UGRID's description of a mesh of faces."""
    described = (contents.attributes_of(name) for name in contents)
    is_mesh = (it for it in described if it.get("cf_role") == "mesh_topology")
    return next((it for it in is_mesh if "face_node_connectivity" in it), None)


def _north_and_east(contents: Contents, names: str) -> tuple[str, str]:
    """UGRID lists the longitude first, unless the variables' labels say otherwise."""
    first, second = names.split()[:2]
    labels = contents.attributes_of(first) if first in contents else {}
    is_north = labels.get("standard_name") == "latitude" or labels.get("units") == "degrees_north"
    return (first, second) if is_north else (second, first)


def _centroids(contents: Contents, topology: Mapping[str, Any]) -> Places | None:
    """The mean of each face's nodes."""
    name, names = topology["face_node_connectivity"], topology.get("node_coordinates", "")
    if name not in contents or len(names.split()) < 2:
        return None
    pair = _north_and_east(contents, names)
    nodes = sphere.unit_vectors(sphere.rounded(*(_degrees(contents, it, "deg") for it in pair)))
    dimension = topology.get("face_dimension", contents.dimensions(name)[0])
    numbers = contents.values(name, dimension) - contents.attributes_of(name).get("start_index", 0)
    if (numbers >= len(nodes)).any():
        raise ValueError(f"its {name} names more nodes than it has")
    total = np.zeros((numbers.shape[1], 3))
    for corner in numbers:
        total[corner >= 0] += nodes[corner[corner >= 0].astype(int)]
    return Places(dimension, sphere.degrees_of(total), " and ".join(pair))
