"""Where a simulation's cells are, and the one function that puts an array on them."""

import functools
from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass, replace
from typing import Any, Self

from stratus.grid import Grid, grid_of
from stratus.mesh import Mesh, file_levels, mesh_of, sphere
from stratus.mesh.cells import Cells
from stratus.mesh.centres import marks_of
from stratus.mesh.contents import Contents, opened
from stratus.placing import horizontal
from stratus.placing.vertical import AS_IT_IS, UPWARDS_KEY, Vertical

#: The attributes that keep what a first state says of its places, if its grid does not.
FIRST_LABELS = horizontal.PLACES, UPWARDS_KEY


@dataclass(frozen=True)
class Domain:
    """It has a `grid` or `cells`, or neither if the simulation has only a shape."""

    vertical: Vertical | None
    grid: Grid | None = None
    cells: Cells | None = None
    #: Where a grid with no projection lies, as `horizontal.sampled_places` gives it.
    places: str | None = None
    #: Gives a grid's heights, if they vary by column and can be had.
    heights: Callable[[], Any] | None = None

    @classmethod
    def of(
        cls,
        grid: Grid | Mesh | None,
        shape: Sequence[int] = (),
        places: str | None = None,
        heights: Callable[[], Any] | None = None,
    ) -> Self:
        """That of a grid or a mesh, or else of a `shape`. See `Vertical.of_grid` for `heights`."""
        if mesh := mesh_of(grid):
            return cls(mesh._vertical, cells=mesh._cells)
        if not isinstance(grid, Grid):
            return cls(Vertical(None) if len(shape) == 3 and shape[0] > 1 else None, places=places)
        if grid.heights is not None:
            heights = functools.partial(getattr, grid, "heights")
        vertical = Vertical.of_grid(grid, heights) if "z" in grid.axes else None
        return cls(vertical, grid, None, places, heights if vertical and vertical.column else None)

    @classmethod
    def described(
        cls, description: Mapping[str, Any], heights: Callable[[], Any] | None = None
    ) -> Self:
        """That of a simulation on a grid."""
        metadata = description["metadata"]
        grid = grid_of(description) if metadata.get("coordinates") else None
        return cls.of(grid, description["shape"], heights=heights).since(metadata.get("attributes"))

    def since(self, first: Mapping[str, Any] | None) -> Self:
        """The same, with the `FIRST_LABELS` among a simulation's attributes."""
        places, upwards = map((first or {}).get, FIRST_LABELS)
        vertical = self.vertical and replace(self.vertical, first_upwards=int(upwards or 0))
        return replace(self, vertical=vertical, places=places)

    def first_labels(
        self, arrays: Collection[Any], source: Any, shape: Sequence[int]
    ) -> dict[str, str]:
        """The `FIRST_LABELS` of a first state, whose arrays have been placed."""
        is_placed = self.grid and self.grid.crs
        places = None if is_placed else horizontal.sampled_places(arrays, source, shape)
        upwards = self.vertical and self.vertical.upwards_by(arrays)
        return {key: str(it) for key, it in zip(FIRST_LABELS, (places, upwards), strict=True) if it}

    @classmethod
    def of_state_on_a_mesh(cls, state: Any) -> Self:
        """That of a commit's Dataset along a mesh's cells."""
        degrees = sphere.rounded(*(state[it].values.ravel() for it in ("latitude", "longitude")))
        return cls(Vertical.of_state(state), cells=Cells(degrees, marks_of(Contents(state))))

    def level_labels(
        self, contents: Contents, cells: str, level: str, fields: Collection[str] = ()
    ) -> dict[str, Any]:
        """What a file on a mesh says of the levels along one dimension, as coordinates on z."""
        is_by_column = bool(self.vertical and self.vertical.column)
        return file_levels.labels_of(contents, cells, level, fields, is_by_column)


def placed(
    name: str,
    array: Any,
    domain: Domain,
    box: Sequence[slice] | None = None,
    crs: Any = None,
    *,
    is_flat: bool = False,
) -> Any:
    """A DataArray in the order of a domain's cells. Raises if its labels put it elsewhere.

    Its dimensions are named z, y and x, or z and the cells, as far as it has those.

    Args:
        box: The part of a grid that it is to fill. The default is all.
        crs: The projection that its source gives it.
        is_flat: Whether it stays a map. Otherwise one that lacks z will fill all the levels.
    """
    if vertical := domain.vertical:
        side = box[0] if box else AS_IT_IS
        if vertical.values is not None and len(vertical.values[side]) == len(vertical.values):
            side = AS_IT_IS
        if "z" in array.dims:
            order = vertical.order(name, array, side)
            array = array if order == AS_IT_IS else array.isel(z=order)
        elif not is_flat:
            vertical.check_spread(name, array, side)
    latitudes = {"latitude", "clat", "latCell"} & array.coords.keys()
    if domain.cells and any(array[it].ndim for it in latitudes):
        with opened(array.coords.to_dataset(), f"Field `{name}`") as contents:
            domain.cells.check(contents)
    if domain.grid:
        array = horizontal.fitted(name, array, domain.grid, box, crs)
    if domain.places:
        horizontal.check_places(name, array, domain.places, box)
    return array
