"""Unstructured meshes. Nodes know only regular grids, so each column gets a *slot* in one.

    sphere, layout     a mesh's centres and their slots; `crates/native/src/mesh` has the geometry
    definition         `Mesh`, and the grid of slots that stands for it
    contents, files    a NetCDF file or a Dataset; the mesh that some of those give
    centres, cells     where a file's cells are; whether they are a mesh's
    file_levels        a file's levels and heights
    edges              winds on the edges between cells
    rows, patches      where observations lie; where slots lie, for a trigger that reads none
    ugrid, raster      the cells as polygons, and as the pixels of a map

`stratus.model.on_mesh` turns a model into one on slots, and `stratus.client.mesh_state` and
`mesh_initial` turn slots into cells and back.
"""

from stratus.mesh.definition import Mesh, SlotGrid, as_grid, mesh_of

__all__ = ["Mesh", "SlotGrid", "as_grid", "mesh_of"]
