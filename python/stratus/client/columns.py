"""Finds a model's columns in any kind of table, and converts its places to cells."""

import contextlib
from collections import Counter
from collections.abc import Collection, Mapping
from decimal import Decimal
from typing import Any

import numpy as np
import pyarrow as pa

from stratus.client import coordinates, members, ragged
from stratus.client.column_labels import (
    check_height,
    check_type,
    check_units,
    of_arrow,
    with_times_decoded,
    without_dictionary,
)
from stratus.client.column_types import degree_columns, takes_levels
from stratus.decoding import CODING, decoded, is_labelled, without_range, without_stale_range
from stratus.errors import InvalidError
from stratus.grid import AXES, TOLERANCE, Grid
from stratus.mesh import Mesh, mesh_of
from stratus.mesh.rows import columns as columns_on_mesh
from stratus.units import conversion, in_units, split_units
from stratus.zarr_chunks import require_chunks

PLACE = ("latitude", "longitude", "height")
#: The columns that can give a vertical position in the units of the grid's levels.
VERTICAL = ("height", "level")


def model_table(observations: Any, fields: Collection[str], grid: Grid) -> pa.Table:
    columns = named_columns(observations, fields, grid)
    for name, size in members.vector_sizes(fields).items():
        if name in columns:
            check_units(name, columns[name], grid)
            columns |= members.columns(name, columns[name], size)
    # A model that has a place as a field gets it in the units by which the row was placed.
    is_placed = grid.crs or grid.levels or grid.heights is not None
    converted = {
        name: in_units(name, columns[name], wanted)
        for name, wanted in zip(PLACE, ("degrees", "degrees", "m"), strict=True)
        if is_placed
        and name in fields
        and conversion(split_units(columns.get(name))[1] or wanted, wanted) not in (None, 1)
    }
    for name in (columns.keys() & fields) - converted.keys():
        check_units(name, columns[name], grid)
    for name in columns.keys() & {*PLACE, *VERTICAL}:
        if _has_objects(columns[name]):
            columns[name] = _array(name, columns[name], _is_integer(name, fields))
    if mesh := mesh_of(grid):
        columns = {k: v for k, v in columns.items() if k not in AXES} | _on_mesh(columns, mesh)
    else:
        _check_agreement(columns, fields, grid)
        if "z" not in grid.axes and "x" not in columns:
            # Beside a longitude on a flat grid, it is a station's elevation.
            columns.pop("z", None)
        columns |= {it: _snapped(at, it, grid) for it, at in _positions(columns, grid).items()}
    columns |= converted
    # Report a missing column here. Only the client can list the other columns, one of which may be
    # a misspelling.
    for name in fields:
        if name not in columns and name not in AXES[: -len(grid.shape)]:
            other = " Or give `latitude` and `longitude`." if name in AXES else ""
            raise InvalidError(f"The batch has no column `{name}`. It has {list(columns)}.{other}")
    used = {name: with_times_decoded(name, columns[name]) for name in fields if name in columns}
    arrays = {name: _array(name, it, _is_integer(name, fields)) for name, it in used.items()}
    if len({len(array) for array in arrays.values()}) > 1:
        lengths = ", ".join(f"{name} has {len(array)}" for name, array in arrays.items())
        raise InvalidError(f"A batch's columns must be equally long, but {lengths}.")
    return pa.Table.from_arrays(list(arrays.values()), list(arrays))


def _check_agreement(columns: Mapping[str, Any], fields: Collection[str], grid: Grid) -> None:
    """Refuses a table that gives its places both in cells and otherwise, unless the two agree."""
    names = [] if mesh_of(grid) else [*second_places(columns, fields, grid)]
    if not names:
        return
    degrees = [it for it in names if it not in VERTICAL]
    for axis in columns.keys() & (grid.axes if degrees else ["z"]):
        check_units(axis, columns[axis], grid)
    try:
        given = {axis: floats(axis, columns[axis]) for axis in grid.axes if axis in columns}
        place = [floats(it, columns[it], "degrees") for it in degrees]
        wanted = grid.horizontal_cells(*place) if degrees else {}
        if names[-1] in VERTICAL:
            level = columns[names[-1]]
            level = level if split_units(level)[1] else floats(names[-1], level)
            across = wanted or {axis: given[axis] for axis in "yx" if axis in given}
            wanted = wanted | {"z": grid.vertical_cells(level, **across)}
    except InvalidError:
        return
    for axis, length, wraps in zip(grid.axes, grid.shape, grid.periodic, strict=True):
        if axis not in given.keys() & wanted.keys() or given[axis].shape != wanted[axis].shape:
            continue
        apart = np.nan_to_num(given[axis] - wanted[axis], posinf=0, neginf=0)
        apart = (apart + length / 2) % length - length / 2 if wraps else apart
        if (is_elsewhere := abs(apart) > 0.5 + TOLERANCE).any():
            row, others = is_elsewhere.argmax(), names[-1:] if axis == "z" else degrees
            raise InvalidError(
                f"In row {row}, `{axis}` is {given[axis][row]:g}, but {others} give cell "
                f"{wanted[axis][row]:.1f}. Drop the columns that are not its place. `z`, `y` and "
                "`x` may be row numbers that xarray or pandas has added."
            )


def second_places(names: Collection[str], fields: Collection[str], grid: Grid) -> list[str]:
    """The columns that say where rows are, beside the positions in cells that are used."""
    degrees = [*degree_columns(names, grid).values()] if "x" in names else []
    if "z" not in names or "z" not in grid.axes:
        return degrees
    has_altitudes = not grid.vertical and (grid.crs or grid.levels or grid.heights is not None)
    # Beside degrees, a height is used and z is not. A model's own column may have any meaning.
    if has_altitudes and "height" in names:
        return degrees + (["height"] if "x" in names and "height" not in fields else [])
    has_level = takes_levels(grid) and "level" in names and "level" not in fields
    return degrees + (["level"] if has_level else [])


def _positions(columns: dict[str, Any], grid: Grid) -> dict[str, Any]:
    """The positions in cells that follow from a table's geographic and vertical columns."""
    is_geographic = "x" not in columns and "longitude" in columns
    if is_geographic and "latitude" not in columns:
        raise InvalidError("The batch has a column `longitude` but no `latitude`.")
    uses_height = "z" in grid.axes and (is_geographic or "z" not in columns)
    if uses_height:
        check_height(columns.get("height"), is_altitude=bool(grid.crs and not grid.vertical))
    if grid.heights is not None:
        found = (
            grid.horizontal_cells(columns["latitude"], columns["longitude"])
            if is_geographic
            else {}
        )
        known = columns | found
        if uses_height and {"height", "y", "x"} <= known.keys():
            found["z"] = grid.vertical_cells(known["height"], known["y"], known["x"])
        return found
    has_level = (
        "level" in columns and takes_levels(grid) and (grid.vertical or "height" not in columns)
    )
    if "z" in grid.axes and "z" not in columns and has_level:
        vertical = {"z": grid.vertical_cells(columns["level"])}
    elif "z" not in columns and "height" in columns and grid.levels and not grid.vertical:
        vertical = {"z": grid.vertical_cells(columns["height"])}
    elif "z" in columns and (grid.vertical or (grid.levels and "height" not in columns)):
        vertical = {}
    elif is_geographic:
        return grid.cells(columns["latitude"], columns["longitude"], columns.get("height"))
    else:
        return {}
    if is_geographic:
        return vertical | grid.horizontal_cells(columns["latitude"], columns["longitude"])
    return vertical


def _on_mesh(columns: Mapping[str, Any], mesh: Mesh) -> dict[str, np.ndarray]:
    """The slots and the triangles that follow from a table's geographic and vertical columns."""
    if not {"latitude", "longitude"} <= columns.keys():
        raise InvalidError(
            f"On a mesh, a row is placed by `latitude` and `longitude`. The batch has {[*columns]}."
        )
    level = columns.get("level" if mesh.vertical else "height")
    if len(mesh.shape) == 2 and not mesh.vertical:
        check_height(level, is_altitude=True)
    return columns_on_mesh(mesh, columns["latitude"], columns["longitude"], level, columns.get("z"))


def _snapped(at: np.ndarray, axis: str, grid: Grid) -> np.ndarray:
    """Moves positions onto an edge of the grid, if only rounding has put them beyond it."""
    centres, step = grid.coordinates()[axis], grid.mean_spacing[grid.axes.index(axis)]
    slack = min(1e-6 + float(np.finfo("f4").eps) * abs(centres / step).max(), TOLERANCE)
    edge = np.clip(at, 0, len(centres) - 1)
    return np.where(abs(at - edge) <= slack, edge, at)


def floats(name: str, column: Any, units: str | None = None) -> np.ndarray:
    """A column's numbers, with NaN where they are missing. It converts any units to `units`."""
    if units and split_units(column)[1]:
        return in_units(name, column, units)
    try:
        return np.asarray(_array(name, column, False).cast(pa.float64()))
    except pa.ArrowException as error:
        raise InvalidError(f"Column `{name}` needs numbers: {error}") from error


def _is_integer(name: str, fields: Collection[str]) -> bool:
    return isinstance(fields, Mapping) and str(fields.get(name)).startswith("i")


def named_columns(observations: Any, fields: Collection[str], grid: Grid) -> dict[str, Any]:
    if hasattr(observations, "to_dataframe") and hasattr(observations, "coords"):
        dataset = as_dataset(observations)
        given = [k for k, v in dataset.variables.items() if v.ndim or k in (*AXES, *VERTICAL)]
        if names := second_places(given, fields, grid):
            places = flattened(dataset, [*grid.axes, *names], grid, are_places=True)
            kept = places.keys() & {*grid.axes, *names}
            _check_agreement({name: places[name] for name in kept}, fields, grid)
        columns = flattened(dataset, fields, grid)
        # These have not been broadcast, and have been compared already.
        return {k: v for k, v in columns.items() if k not in VERTICAL or k not in names}
    if hasattr(observations, "__arrow_c_stream__") and not hasattr(observations, "items"):
        observations = pa.table(observations)
    pairs = column_pairs(observations)
    names = [*degree_columns([name for name, _ in pairs], grid).values()]
    used = {*fields, *members.vector_sizes(fields), *PLACE, *VERTICAL, *names}
    if isinstance(observations, pa.Table):
        pairs = [
            (name, of_arrow(field, column) if name in used else column)
            for field, (name, column) in zip(observations.schema, pairs, strict=True)
        ]
    for name, column in pairs:
        if name in used:
            require_chunks(name, column)
    for name, count in Counter(name for name, _ in pairs).items():
        if count > 1 and name in used:
            raise InvalidError(f"The batch has two columns named `{name}`.")
    if isinstance(observations, Mapping):
        ragged.check_paired(dict(pairs), used)
        columns = paired_by_label(dict(pairs), fields)
    else:
        index: Any = getattr(observations, "index", None)
        # A level such as `x` may have a grid's coordinates, and not cells.
        named = {it for it in getattr(index, "names", ()) if isinstance(it, str)} - {*AXES}
        levels = named & {*fields, *PLACE, *VERTICAL, *degree_columns(named, grid).values()}
        columns = {name: index.get_level_values(name) for name in levels} | dict(pairs)
    return columns | _long_names(columns, grid)


def _long_names(columns: Mapping[str, Any], grid: Grid) -> dict[str, Any]:
    """The `latitude` and `longitude` of a table that has no cells, and names them otherwise."""
    names = {} if "x" in columns and not mesh_of(grid) else degree_columns(columns, grid)
    return {name: columns[own] for name, own in names.items() if name != own}


def paired_by_label(columns: dict[str, Any], fields: Collection[str]) -> dict[str, Any]:
    """Puts columns that have the same labels, as Series and DataArrays do, in the first's order."""
    first: dict[Any, tuple[str, Any]] = {}
    for name, column in columns.items():
        if hasattr(column, "indexes") and column.ndim:
            rows = members.with_rows_first(name, column, fields)
            index = rows.indexes.get(rows.dims[0])
        else:
            rows, index = getattr(column, "iloc", None), getattr(column, "index", None)
        if rows is None or index is None:
            continue
        alike = (it for it in first.values() if _has_same_labels(it[1], index))
        other, wanted = first.setdefault((*index.names, len(index)), next(alike, (name, index)))
        if index.equals(wanted):
            continue
        if index.is_unique and wanted.is_unique and (order := index.get_indexer(wanted)).min() >= 0:
            columns[name] = rows[order]
        elif any(index.names) or index.dtype.kind not in "iu":
            raise InvalidError(
                f"The columns `{other}` and `{name}` have different labels. Join them in one "
                "table, or give their `.values` to pair them by position."
            )
    return columns


def _has_same_labels(one: Any, other: Any) -> bool:
    """Whether two indexes label the same rows, whatever they are named. Row numbers label none."""
    if any(not any(it.names) and hasattr(it, "step") for it in (one, other)):
        return False
    return len(one) == len(other) and one.is_unique and set(one) == set(other)


def column_pairs(observations: Any) -> list[tuple[str, Any]]:
    if isinstance(observations, pa.Table | pa.RecordBatch):
        return list(zip(observations.schema.names, observations.columns, strict=True))
    if isinstance(observations, np.ndarray) and observations.dtype.names:
        return [(name, observations[name]) for name in observations.dtype.names]
    if hasattr(observations, "items"):
        return [(str(name), column) for name, column in observations.items()]
    if hasattr(observations, "__arrow_c_stream__"):
        return column_pairs(pa.table(observations))
    raise InvalidError(
        f"A {type(observations).__name__} is not a batch. Give an Arrow table, a DataFrame, "
        "a dict of columns, a structured array or the path of a Parquet or CSV file."
    )


def as_dataset(labelled: Any) -> Any:
    return labelled if hasattr(labelled, "data_vars") else labelled.to_dataset()


def flattened(
    dataset: Any, fields: Collection[str], grid: Grid, are_places: bool = False
) -> dict[str, Any]:
    """A Dataset's variables as columns, with their labels.

    Only the variables that the model uses are broadcast. An extra dimension of an unused variable
    would otherwise repeat every observation. `are_places` says that `fields` has no measurements.
    """
    import xarray as xr

    source, vectors = dataset.encoding.get("source"), members.vector_sizes(fields)
    measured = [it for it in (*fields, *vectors) if it in dataset.variables]
    places = {*PLACE, *VERTICAL, *degree_columns(dataset.variables, grid).values()}
    for name in {*measured, *places} & dataset.variables.keys():
        require_chunks(name, dataset.variables[name], source)
    dataset = ragged.expanded(dataset, measured, places)
    for name, size in vectors.items():
        if name in dataset.variables:
            dataset = dataset.drop_vars(name).assign(members.columns(name, dataset[name], size))
    renamed = _long_names(dataset.variables, grid)
    dataset = dataset.assign({name: it.to_base_variable() for name, it in renamed.items()})
    # A dimension without coordinates gives positions in cells, unless there are longitudes.
    placed = (
        "x" not in dataset.variables or bool(mesh_of(grid))
    ) and "longitude" in dataset.variables
    known = {*dataset.variables, *(() if placed else dataset.dims)}
    placeable = grid.axes if grid.crs else "z" if grid.levels or grid.heights is not None else ""
    for axis in known.intersection(placeable).difference(dataset.variables):
        if other := coordinates.placing_variable(dataset, axis, fields):
            raise InvalidError(
                f"The batch's `{axis}` only numbers its rows, and `{other}` says where they are. "
                f"Name its places `latitude`, `longitude` and `height`, or give `{axis}` in cells."
            )
    wanted = [*fields, *(PLACE if placed else ())]
    if "z" in grid.axes and "z" not in known:
        wanted += [name for name in VERTICAL if name in dataset.variables]
    used = {name: dataset[name].variable for name in wanted if name in known}
    sizes = {d: n for d, n in dataset.sizes.items() if any(d in v.dims for v in used.values())}
    if not are_places:
        _check_spanned(used, sizes)
    columns = {str(name): variable for name, variable in dataset.variables.items()}
    for name, variable in used.items():
        # Broadcasting would drop the mask of a lazy array. Loading turns it into NaN.
        loaded = variable.copy(data=variable.data.compute()) if variable.chunks else variable
        values = loaded.set_dims(sizes).data.ravel()
        columns[name] = xr.Variable("row", values, variable.attrs, variable.encoding)
    return columns


def _check_spanned(used: Mapping[str, Any], sizes: Mapping[Any, int]) -> None:
    """Refuses variables whose broadcasting would count every reading at every place."""
    dims = {dim for dim, size in sizes.items() if size > 1}
    measured = [k for k, v in used.items() if k not in (*AXES, *PLACE, *VERTICAL) and v.size > 1]
    if measured and not any(dims <= {*it.dims} for it in used.values()):
        other = next(k for k, v in used.items() if dims & {*v.dims} - {*used[measured[0]].dims})
        raise InvalidError(
            f"`{measured[0]}` lies along {used[measured[0]].dims} and `{other}` along "
            f"{used[other].dims}, and nothing says which belong together. Give each reading its "
            "own place. If each does count everywhere, give `xarray.broadcast(dataset)[0]`."
        )


def _is_nullable(column: Any) -> bool:
    """Whether this is a pandas column of numbers that marks its missing values with `pd.NA`."""
    return hasattr(getattr(column, "dtype", None), "numpy_dtype")


def _array(name: str, column: Any, is_integer: bool) -> pa.Array | pa.ChunkedArray:
    array = _plain_numbers(name, _in_arrow(name, column, is_integer), is_integer)
    if not (is_integer and pa.types.is_floating(array.type)):
        return array
    # pandas and xarray turn integers into floats if any is missing, or may be.
    stored = np.dtype(column.encoding.get("dtype", "f8") if is_labelled(column) else "f8")
    nullable = pa.array(np.asarray(array), from_pandas=True)
    is_exact = not (abs(np.asarray(array)) >= 2.0**53).any()
    with contextlib.suppress(pa.ArrowInvalid):
        if is_exact and (nullable.null_count or stored.kind in "iu"):
            return nullable.cast(pa.int64())
    return array


def _in_arrow(name: str, column: Any, is_integer: bool) -> pa.Array | pa.ChunkedArray:
    if isinstance(column, pa.Array | pa.ChunkedArray):
        return column
    try:
        # NumPy has no time zones, and Arrow has no units of time above a second.
        if getattr(getattr(column, "dtype", None), "tz", None) or _is_nullable(column):
            return pa.array(column.data if is_labelled(column) else column)
        values = decoded(name, without_stale_range(name, column), exact=is_integer)
        if values.dtype.kind in "mM":
            # Arrow would ignore the count in a unit such as 30 s.
            unit = np.datetime_data(values.dtype)[0]
            values = values.astype(
                f"{values.dtype.kind}8[{'s' if unit in 'YMWDhm' else unit}]", copy=False
            )
        if values.ndim != 1 or isinstance(column, Mapping):
            raise ValueError(f"its shape is {values.shape}")
        if np.ma.is_masked(values) and _is_masked_by_range(name, column):
            raise InvalidError(
                f"Column `{name}` has values that count as missing, since they are beyond its "
                "`valid_range`. Drop those rows, or that attribute if it no longer applies."
            )
        values = values.astype(values.dtype.newbyteorder("="), copy=False)
        if values.dtype.kind not in "iuf" or np.ma.isMaskedArray(values):
            return pa.array(values, from_pandas=values.dtype.kind == "O")
        # Avoid `pa.array`: it imports pandas, which delays the first batch by a second.
        buffer = pa.py_buffer(np.ascontiguousarray(values))
        return pa.Array.from_buffers(pa.from_numpy_dtype(values.dtype), len(values), [None, buffer])
    except InvalidError:
        raise
    except (TypeError, ValueError, pa.ArrowException) as error:
        raise InvalidError(f"Column `{name}` is not one row of numbers: {error}") from error


def with_ranges_applied(table: Any, names: Collection[str]) -> Any:
    """The table with NaN wherever one of these columns is beyond its valid range."""
    masked = {}
    for name in names if isinstance(table, Mapping) else ():
        if name in table and _is_masked_by_range(name, column := table[name]):
            values = decoded(name, without_stale_range(name, column))
            if np.ma.is_masked(values):
                plain = column.copy(data=np.ma.filled(values.astype("f8"), np.nan)).drop_encoding()
                plain.attrs = {k: v for k, v in column.attrs.items() if k not in CODING}
                masked[name] = plain
    if not masked:
        return table
    return table.assign(masked) if hasattr(table, "data_vars") else {**table, **masked}


def _is_masked_by_range(name: str, column: Any) -> bool:
    """Whether nothing but its valid range makes a column's values missing."""
    plain = without_range(column)
    return plain is not column and not np.ma.is_masked(decoded(name, plain, exact=True))


def _plain_numbers(name: str, column: Any, is_integer: bool) -> Any:
    """An Arrow column, with the values of its categories, and its decimals as plain numbers."""
    if pa.types.is_dictionary(column.type):
        column = without_dictionary(column)
    if isinstance(column.type, pa.BaseExtensionType):
        check_type(pa.field(name, column.type))
    if pa.types.is_null(column.type):
        return column.cast(pa.int64())
    if not pa.types.is_decimal(column.type):
        return column
    if not is_integer:
        # Arrow's direct cast does not always give the nearest float.
        return column.cast(pa.string()).cast(pa.float64())
    try:
        return column.cast(pa.decimal256(76, column.type.scale)).cast(pa.int64())
    except pa.ArrowInvalid as error:
        raise InvalidError(f"Column `{name}` needs whole numbers of 64 bits: {error}") from error


def _has_objects(column: Any) -> bool:
    """Whether a column has decimals, or `None` among its numbers."""
    if isinstance(column, pa.Array | pa.ChunkedArray):
        return pa.types.is_decimal(column.type) or pa.types.is_null(column.type)
    has_objects = isinstance(column, list) or getattr(getattr(column, "dtype", 0), "kind", 0) == "O"
    kinds = {*map(type, column)} if has_objects else set()
    return bool(kinds & {Decimal, type(None)}) and str not in kinds
