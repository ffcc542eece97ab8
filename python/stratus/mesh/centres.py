"""Finds where a file's cells are, in the layouts of MPAS, ICON and UGRID."""

import re
from collections.abc import Iterator, Mapping
from typing import Any, NamedTuple

import numpy as np

from stratus.client.coordinates import LATITUDES, LONGITUDES, MEMBER_NAME
from stratus.mesh import sphere
from stratus.mesh.contents import PLACES_ATTRIBUTE, Contents
from stratus.mesh.file_levels import HEIGHTS
from stratus.units import conversion

#: What files that lack the centres call the dimension of the cells.
CELL_DIMENSIONS = ("nCells", "ncells", "cell", "n_face")
#: What tells meshes apart in files that lack the centres. A state has them on its latitudes.
MARKS = ("uuidOfHGrid", "indexToCellID")


class Places(NamedTuple):
    """The centres that a file gives, as from `sphere.rounded`, and what it calls them."""

    dimension: str
    degrees: np.ndarray
    names: str


def each_member(contents: Contents) -> Iterator[Contents]:
    """The file itself, or each of its members if joining them gave each a mesh of its own."""
    stated = (_topology(contents) or {}).get("face_coordinates", "").split()
    ranks = dict.fromkeys(["latCell", "clat", "latitude", "indexToCellID", *stated], 1)
    ranks |= dict.fromkeys([*HEIGHTS, "height", "altitude"], 2)
    joined: dict[str, int] = {}
    for name in (it for it in ranks if it in contents):
        if len(own := contents.dimensions(name)) > ranks[name]:
            others = [it for it in own if it not in CELL_DIMENSIONS] or own
            dimension = next(filter(MEMBER_NAME.fullmatch, others), others[0])
            joined[dimension] = contents.sizes[dimension]
    for positions in np.ndindex(*joined.values()):
        yield contents.at(dict(zip(joined, positions, strict=True)))


def has_places(contents: Contents) -> bool:
    """Whether a file or a Dataset is of a mesh, and says where its cells are."""
    is_labelled = PLACES_ATTRIBUTE in contents.attributes or _topology(contents) is not None
    along = (contents.dimensions(it) for it in ("latCell", "clat") if it in contents)
    is_along = any(len(own) == 1 or {*own} & {*CELL_DIMENSIONS} for own in along)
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
            degrees = [in_degrees(contents, it, units) for it in (north, east)]
            return Places(own[0], sphere.rounded(*degrees), f"{north} and {east}")
    return None


def marks_of(contents: Contents) -> dict[str, str]:
    """Those of `MARKS` that a file has."""
    stated = contents.attributes_of("latitude") if "latitude" in contents else {}
    marks = {key: str(stated[key]) for key in MARKS if key in stated}
    marks |= {key: str(it) for key, it in contents.attributes.items() if key == "uuidOfHGrid"}
    if "indexToCellID" in contents:
        marks["indexToCellID"] = sphere.digest_of(contents.values("indexToCellID"))
    return marks


def in_degrees(contents: Contents, name: str, default: str) -> np.ndarray:
    values = contents.values(name)
    units = str(contents.attributes_of(name).get("units", default)).lower()
    if not units.startswith(("deg", "rad")):
        raise ValueError(f"its {name} is in {units}, and only meshes on a sphere are supported")
    if units.startswith("rad"):
        return np.degrees(values)
    return -values if (conversion(units, "degrees") or 1) < 0 else values


def _topology(contents: Contents) -> dict[str, Any] | None:
    """The attributes of UGRID's description of a mesh of faces."""
    described = (contents.attributes_of(name) for name in contents)
    is_mesh = (it for it in described if it.get("cf_role") == "mesh_topology")
    return next((it for it in is_mesh if "face_node_connectivity" in it), None)


def _north_and_east(contents: Contents, names: str) -> tuple[str, str]:
    """UGRID lists the longitude first, unless the variables' labels say otherwise."""
    first, second = names.split()[:2]
    northness = [_northness(contents, it) for it in (first, second)]
    if northness[0] == northness[1] != 0:
        raise ValueError(f"by their labels, {first} and {second} are no latitude and longitude")
    return (first, second) if northness[0] > northness[1] else (second, first)


def _northness(contents: Contents, name: str) -> int:
    """1 for a latitude, -1 for a longitude, and 0 if neither its labels nor its name say."""
    stated = contents.attributes_of(name) if name in contents else {}
    labels = {str(stated.get(key)).lower() for key in ("standard_name", "units", "axis")}
    for words in labels, {*re.findall("[a-z]+", f"{name} {stated.get('long_name')}".lower())}:
        if sign := bool(words & {*LATITUDES, "y"}) - bool(words & {*LONGITUDES, "x"}):
            return sign
    return 0


def _centroids(contents: Contents, topology: Mapping[str, Any]) -> Places | None:
    """The mean of each face's nodes."""
    name, names = topology["face_node_connectivity"], topology.get("node_coordinates", "")
    if name not in contents or len(names.split()) < 2:
        return None
    pair = _north_and_east(contents, names)
    nodes = sphere.unit_vectors(sphere.rounded(*(in_degrees(contents, it, "deg") for it in pair)))
    dimension = topology.get("face_dimension", contents.dimensions(name)[0])
    numbers = contents.values(name, dimension) - contents.attributes_of(name).get("start_index", 0)
    if (numbers >= len(nodes)).any():
        raise ValueError(f"its {name} names more nodes than it has")
    total = np.zeros((numbers.shape[1], 3))
    for corner in numbers:
        total[corner >= 0] += nodes[corner[corner >= 0].astype(int)]
    return Places(dimension, sphere.degrees_of(total), " and ".join(pair))
