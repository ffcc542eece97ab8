"""A mesh's cells as polygons, in the layout of the UGRID conventions.

A cell has the places that are nearer to its centre than to any other. Those are MPAS's own cells,
and close to ICON's triangles. The outermost cells end at the lines between their centres.
"""

import numpy as np
import xarray as xr

from stratus.mesh import sphere
from stratus.mesh.layout import Layout

TOPOLOGY, FACE_NODES = "mesh", "mesh_face_nodes"
LATITUDE = {"standard_name": "latitude", "units": "degrees_north"}
LONGITUDE = {"standard_name": "longitude", "units": "degrees_east"}
#: The names that an export gives to the parts of its mesh, so no field can have them.
NAMES = (TOPOLOGY, FACE_NODES, "mesh_node_longitude", "mesh_node_latitude", "latitude", "longitude")


def polygons(layout: Layout) -> tuple[np.ndarray, np.ndarray]:
    """The nodes as unit vectors, and each cell's nodes anticlockwise, padded with -1."""
    triangles, points, count = layout.triangles.astype("i8"), layout.points, len(layout)
    a, b, c = (points[corner] for corner in triangles.T)
    starts, ends = triangles.ravel(), np.roll(triangles, -1, axis=1).ravel()
    sides = np.minimum(starts, ends) * count + np.maximum(starts, ends)
    order = np.argsort(sides, kind="stable")
    is_pair = sides[order][1:] == sides[order][:-1]
    outer = order[~(np.r_[is_pair, False] | np.r_[False, is_pair])]
    starts, ends = starts[outer], ends[outer]
    middles = sphere.normalised(np.cross(b - a, c - a))
    # The circle of a thin triangle at the outline may have its centre far outside.
    own = outer // 3
    middles[own] = sphere.normalised(a[own] + b[own] + c[own])
    nodes = np.vstack([middles, sphere.normalised(points[starts] + points[ends]), points[starts]])
    halves = len(middles) + np.arange(len(outer))
    cells = np.r_[triangles.ravel(), starts, ends, starts]
    numbers = np.r_[np.arange(triangles.size) // 3, halves, halves, halves + len(outer)]

    sizes = np.bincount(cells, minlength=count)
    angles = []
    for direction in sphere.east_and_north(layout.degrees):
        along = sum(nodes[numbers, axis] * direction[cells, axis] for axis in range(3))
        angles.append(along - (np.bincount(cells, along, count) / sizes)[cells])
    order = np.argsort(cells * 8 + np.arctan2(angles[1], angles[0]), kind="stable")
    faces = np.full((count, sizes.max()), -1, "i4")
    faces[np.arange(sizes.max()) < sizes[:, None]] = numbers[order]
    return nodes, faces


def topology(layout: Layout, dimension: str) -> xr.Dataset:
    """The variables that describe the polygons, whose faces lie along `dimension`."""
    nodes, faces = polygons(layout)
    north, east = sphere.degrees_of(nodes).T
    about = {
        "cf_role": "mesh_topology",
        "topology_dimension": 2,
        "node_coordinates": "mesh_node_longitude mesh_node_latitude",
        "face_coordinates": "longitude latitude",
        "face_node_connectivity": FACE_NODES,
        "face_dimension": dimension,
    }
    role = {"cf_role": "face_node_connectivity", "start_index": 0}
    # UXarray needs all of a face in one chunk.
    stored, unfilled = {"_FillValue": -1, "chunks": faces.shape}, {"_FillValue": None}
    variables = {
        TOPOLOGY: ((), np.int32(0), about),
        FACE_NODES: ((dimension, "mesh_max_face_nodes"), faces, role, stored),
        "mesh_node_longitude": ("mesh_node", east, LONGITUDE, unfilled),
        "mesh_node_latitude": ("mesh_node", north, LATITUDE, unfilled),
    }
    coordinates = {
        "latitude": (dimension, layout.degrees[:, 0], LATITUDE, unfilled),
        "longitude": (dimension, layout.degrees[:, 1], LONGITUDE, unfilled),
    }
    return xr.Dataset(variables, coordinates, {"Conventions": "CF-1.11 UGRID-1.0"})
