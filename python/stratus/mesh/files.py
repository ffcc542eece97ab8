"""Reads a mesh's centres, levels and edges from the files of MPAS, ICON and UGRID."""

import os
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np

from stratus.errors import InvalidError
from stratus.mesh import sphere
from stratus.mesh.cells import Cells
from stratus.mesh.centres import each_member, in_degrees, marks_of, places_of
from stratus.mesh.contents import RADIUS_ATTRIBUTE, Contents, opened
from stratus.mesh.edges import Edges
from stratus.mesh.file_levels import FileLevels, heights_of, levels_of

#: That of both MPAS and ICON.
EARTH_RADIUS_M = 6_371_229.0


class Found(NamedTuple):
    """What some files say of a mesh."""

    dimension: str
    degrees: np.ndarray
    radius: float
    heights: np.ndarray | None
    levels: FileLevels | None
    edges: Edges | None
    marks: dict[str, str]


def read(sources: Sequence[Any]) -> Found:
    """Each part of a mesh, from the first of these paths or Datasets that has it."""
    places, radius = None, EARTH_RADIUS_M
    for source in sources:
        with opened(source) as contents:
            if places := places_of(next(each_member(contents))):
                radius = _radius(contents)
                break
    if places is None:
        names = " or ".join(str(it) for it in sources if isinstance(it, str | os.PathLike))
        raise InvalidError(
            f"{names or 'The Dataset'} does not say where its cells are: it has neither latCell, "
            "nor clat, nor a UGRID topology. Give the mesh's own file too, as `grid=`."
        )
    heights, edges, marks, found = None, None, dict[str, str](), list[FileLevels | None]()
    for source in sources:
        with opened(source) as contents:
            dimension = Cells(places.degrees, marks).check(contents)
            contents = next(each_member(contents))
            marks = marks_of(contents) | marks
            edges = edges or edges_of(contents, places.degrees)
            heights = heights_of(contents, dimension) if heights is None else heights
            found.append(levels_of(contents, dimension))
    # A mesh's own file has tables whose second dimension is no levels. The fields come last.
    labelled = [it for it in found if it and it.is_labelled]
    levels = next((it for it in labelled if it.has_coordinate), (labelled or found[-1:])[0])
    return Found(places.dimension, places.degrees, radius, heights, levels, edges, marks)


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
    at = sphere.rounded(*(in_degrees(contents, it, "rad") for it in ("elat", "elon")))
    east, north = sphere.east_and_north(at)
    zonal, meridional = (
        contents.values(f"{it}_normal_primal_edge")[:, None] for it in ("zonal", "meridional")
    )
    return Edges(cells, zonal * east + meridional * north)


def _radius(contents: Contents) -> float:
    """MPAS's meshes have a radius of 1 until they are given their terrain."""
    stated = (contents.attributes.get(it) for it in (RADIUS_ATTRIBUTE, "semi_major_axis"))
    return next((float(it) for it in stated if it and float(it) > 1), EARTH_RADIUS_M)
