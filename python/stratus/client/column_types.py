"""The one list of the columns that a table may give, with their types. Every reader goes by it."""

from collections.abc import Collection, Mapping, Sequence

from stratus.grid import Grid
from stratus.mesh import mesh_of

#: A type such as "f8", or the names that the column `kind` may have.
ColumnType = str | tuple[str, ...]
#: A direction by the compass, which a model with kinds gets along the grid's axes.
DIRECTION = ("east", "north", "up")
SHORT_NAMES = {"lat": "latitude", "lon": "longitude"}
#: The metadata of an Arrow column whose nulls mark rows of another kind, and not mistakes.
SPARSE = {b"stratus_nulls": b"other rows"}


def usable_types(
    fields: Collection[str], grid: Grid, kinds: Sequence[str] = ()
) -> dict[str, ColumnType]:
    """The type of each column that a table may give. `fields` may map names to types."""
    others = ["latitude", "longitude"] if grid.crs else []
    if mesh_of(grid):
        given = fields if isinstance(fields, Mapping) else dict.fromkeys(fields, "f8")
        fields = {k: v for k, v in given.items() if k not in ("y", "x") and k[0] != "_"}
    if "z" in grid.axes:
        has_heights = grid.crs or grid.levels or grid.heights is not None
        others += ["height"] if has_heights and not grid.vertical else []
        others += ["level"] if takes_levels(grid) else []
    others += DIRECTION if kinds and grid.crs and {"ex", "ey", "ez"} & {*fields} else ()
    types = fields if isinstance(fields, Mapping) else dict.fromkeys(fields, "f8")
    return {**dict.fromkeys(others, "f8"), **types, **({"kind": tuple(kinds)} if kinds else {})}


def takes_levels(grid: Grid) -> bool:
    """Whether a column `level` places a row. Where z is an altitude, it may be a pressure."""
    return bool(grid.vertical or (grid.levels and not grid.crs))


def spelt_like(name: str, names: Collection[str]) -> str | None:
    """`name` if it is among `names`, or else the only one that differs just in its letter case."""
    alike = [it for it in names if str(it).lower() == name.lower()]
    return name if name in names else alike[0] if len(alike) == 1 else None


def degree_columns(names: Collection[str], grid: Grid) -> dict[str, str]:
    """A table's own names for `latitude` and `longitude`, if it has both and they can place it."""
    found = {
        name: own
        for short, name in SHORT_NAMES.items()
        if (own := spelt_like(name, names) or spelt_like(short, names))
    }
    return found if grid.crs and len(found) == len(SHORT_NAMES) else {}
