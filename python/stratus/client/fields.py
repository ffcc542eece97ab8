"""Opens, checks and decodes the fields that a user gives as an initial state or an assignment."""

import contextlib
import os
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace
from typing import TYPE_CHECKING, Any, Self

import numpy as np

from stratus.boxes import Box
from stratus.client import members
from stratus.client.stores import is_commit, open_fields
from stratus.decoding import PACKING, coding_of, decoded, is_labelled, without_stale_range
from stratus.errors import InvalidError
from stratus.folder import local_path
from stratus.grid import AXES
from stratus.member_files import as_member_files, wrf
from stratus.member_files.writing import FROM_CLUSTER
from stratus.model import vectors
from stratus.netcdf import require_whole_source
from stratus.placing.quantities import check_units
from stratus.units import split_units

if TYPE_CHECKING:
    from stratus.model import Model


@dataclass(frozen=True)
class Declaration:
    """What a model says of some fields of its state."""

    state: dict[str, str]
    missing_state: tuple[str, ...]
    attributes: Mapping[str, Any]
    #: The values of the fields that a source may leave out.
    defaults: Mapping[str, Any]

    @classmethod
    def of(cls, description: Mapping[str, Any]) -> Self:
        """That of a simulation, as a node describes it."""
        state = description["model"]["state"]
        missing = tuple(it["name"].partition("[")[0] for it in state if it["may_be_missing"])
        return cls(
            vectors.declared_types(state), missing, description["metadata"].get("fields", {}), {}
        )

    @classmethod
    def of_model(cls, model: "Model") -> Self:
        """That of a model."""
        return cls(model.state, model.missing_state, model.attributes, model.defaults)

    def narrowed(self, given: Any) -> Self:
        """The declaration of only the fields that an assignment gives."""
        if not isinstance(given, Mapping):
            raise InvalidError(f"The function must return a dict, not a {type(given).__name__}.")
        unknown = [name for name in given if name not in self.state]
        # A forecast's file has many variables, but an unknown key of a dict is a mistake.
        if len(unknown) == len(given) or (unknown and not hasattr(given, "data_vars")):
            lacking = f"The state has no field `{unknown[0]}`" if unknown else "No field was given"
            raise InvalidError(f"{lacking}. The state's fields are {', '.join(self.state)}.")
        return replace(self, state={k: v for k, v in self.state.items() if k in given})

    def of_member(self, member: int) -> Self:
        """The declaration of one member of each field, as a scalar."""
        for name, declared in self.state.items():
            if not (size := vectors.size_of(declared)):
                raise InvalidError(f"`{name}` has no members, so assign it without `member`.")
            if (
                np.asarray(member).dtype.kind not in "iu"
                or np.ndim(member)
                or not 0 <= member < size
            ):
                raise InvalidError(f"`{name}` has the members 0 to {size - 1}, and not {member!r}.")
        return replace(self, state={k: vectors.item_of(v) for k, v in self.state.items()})


def opened(source: Any, model: Declaration, axes: Sequence[str] = ()) -> Any:
    """The source, opened if it is files. A state that Stratus gave is taken bit for bit.

    `axes` are those of the grid, unless the source is to show them.
    """
    if files := as_member_files(source):
        return files.fields(model.state, model.missing_state, model.attributes)
    is_path = isinstance(source, str | os.PathLike)
    found, is_export = open_fields(source, model.state, axes) if is_path else (source, False)
    require_whole_source(found)
    if not is_commit(found):
        return wrf.unstaggered(found, model.state) if hasattr(found, "data_vars") else found
    found = found.copy()
    for name in found.data_vars.keys() & model.state.keys():
        field, declared = found.variables[name], model.attributes.get(name, {})
        if any(key in declared and field.encoding.get(key) == declared[key] for key in PACKING):
            raise InvalidError(
                f"xarray has scaled `{name}` by the model's attributes, though its cells were not "
                "packed. Give the path, or open it with `mask_and_scale=False`."
            )
        if field.dtype == bool and field.encoding.get("dtype") == declared.get("dtype") == "bool":
            raise InvalidError(
                f"xarray has turned `{name}` into booleans by the model's attribute `dtype`. "
                "Give the path instead."
            )
        # A model's attributes describe its cells, and do not say how they are stored.
        coding, is_unchanged = coding_of(field), field.dtype == vectors.item_of(model.state[name])
        for key in coding:
            is_declared = key in declared and np.array_equal(coding[key], declared[key])
            if is_export or (is_declared and is_unchanged):
                del field.attrs[key]
        if field.dtype.kind == "f" and (is_export or FROM_CLUSTER in field.encoding):
            # NetCDF's default fill value is then a number like any other.
            field.encoding["_FillValue"] = np.nan
    return found


def version(source: Any) -> tuple[int, int] | None:
    """Changes when the folder or file at a path is replaced, which its reader does not notice."""
    with contextlib.suppress(OSError, ValueError):
        if isinstance(source, str | os.PathLike):
            path = local_path(source)
            found = (path / "zarr.json" if path.is_dir() else path).stat()
            return found.st_ino, found.st_mtime_ns
    return None


def plain(source: Any, model: Declaration) -> dict[str, Any]:
    """The model's fields as plain arrays or DataArrays. Their units must be the model's."""
    fields = {}
    for name in _names(model, source):
        given = source if name in source else model.defaults
        require_whole_source(given[name])
        fields[name], units = split_units(_supported(name, given[name]))
        attributes = model.attributes.get(name, {})
        dtype = vectors.numpy_type(model.state[name]).base
        _check_packing(name, fields[name], attributes, dtype, is_commit(source))
        check_units(name, units, attributes.get("units"))
    return fields


def implied_shape(fields: Mapping[str, Any]) -> tuple[int, ...] | None:
    """The shape of the grid that these fields show, if they do."""
    named = {axis: n for v in fields.values() for axis, n in getattr(v, "sizes", {}).items()}
    shapes = [np.shape(value) for value in fields.values() if not hasattr(value, "dims")]
    if named:
        first = min(AXES.index(axis) if axis in AXES else 0 for axis in named)
        shapes.append(tuple(named.get(axis, 1) for axis in AXES[first:]))
    try:
        return np.broadcast_shapes(*shapes) or None
    except ValueError:
        listed = ", ".join(f"{name} is {np.shape(value)}" for name, value in fields.items())
        raise InvalidError(f"The fields differ in shape: {listed}.") from None


def check_shapes(fields: Mapping[str, Any], shape: tuple[int, ...]) -> None:
    """Raises unless every field broadcasts to `shape`."""
    lengths = dict(zip(AXES[-len(shape) :], shape, strict=True))
    for name, value in fields.items():
        own: Any = dict(value.sizes) if hasattr(value, "dims") else np.shape(value)
        if not (
            own.items() <= lengths.items() if isinstance(own, dict) else members.fits(own, shape)
        ):
            raise InvalidError(f"Field `{name}` has shape {own}, which does not fit {lengths}.")


def read(
    name: str,
    field: Any,
    shape: Sequence[int],
    box: Box,
    model: Declaration,
    fills: Mapping[str, Any],
) -> np.ndarray:
    """Reads, decodes and checks the part of a field or a member that broadcasts to a box.

    `fills` has the `zarr_fill` of each field.
    """
    whole = name.partition("[")[0]
    dtype, may_be_missing = (
        vectors.numpy_type(model.state[whole]).base,
        whole in model.missing_state,
    )
    values, is_fill = _read(name, field, shape, box, dtype, fills[whole])
    if np.any(is_fill):
        # A zero may as well be a measurement, and infinity marks a chunk that an export has lost.
        if not may_be_missing or fills[whole] in (0, np.inf):
            raise InvalidError(
                f"Field `{name}` holds {fills[whole]}, the fill value of its Zarr store, so that "
                "store may be incomplete or damaged. Give an export by its path or URL. If these "
                "values are real, give `xarray.open_zarr(path).drop_encoding()`. For Zarr 2, "
                f"or dimensions with no names, give `zarr.open_group(path)[{whole!r}][...]`."
            )
        values = np.ma.masked_where(is_fill, values)
    if not may_be_missing or values.dtype.kind not in "iuf":
        _check_values(name, values, dtype)
        return values
    is_missing = np.ma.getmaskarray(values) | np.isnan(np.ma.getdata(values))
    _check_values(name, np.where(is_missing, 0, values), dtype)
    # Every missing value is the same NaN.
    return np.where(is_missing, np.nan, values)


def _read(
    name: str, field: Any, shape: Sequence[int], box: Box, dtype: np.dtype, fill: Any
) -> tuple[np.ndarray, Any]:
    """The decoded values, and which of them were stored as `fill`."""
    axes, exact = AXES[-len(shape) :], dtype.kind == "i"
    if not is_labelled(field):
        field = field if hasattr(field, "shape") else decoded(name, field)
        sides = zip(field.shape, box[len(box) - len(field.shape) :], strict=True)
        window = tuple(slice(None) if length == 1 else side for length, side in sides)
        return decoded(name, field, window, exact=exact), fill is not None and field[window] == fill
    part = field.variable.isel(dict(zip(axes, box, strict=True)), missing_dims="ignore")
    order = [part.dims.index(axis) for axis in axes if axis in part.dims]

    def on_grid(values: np.ndarray) -> np.ndarray:
        return values.transpose(order).reshape([part.sizes.get(axis, 1) for axis in axes])

    if fill is None:
        return on_grid(decoded(name, part, exact=exact)), False
    stored = (part := part.compute()).to_numpy()
    if not part.encoding.keys().isdisjoint(PACKING[:2]):
        scale, offset = part.encoding.get("scale_factor", 1), part.encoding.get("add_offset", 0)
        stored = np.rint((stored - offset) / scale)
    return on_grid(decoded(name, part, exact=exact)), on_grid(np.asarray(stored == fill))


def _names(model: Declaration, source: Any) -> Sequence[str]:
    names = list(model.state)
    if not isinstance(source, Mapping):
        raise InvalidError(f"The function must return a dict of {', '.join(names)}.")
    if missing := [name for name in names if name not in source and name not in model.defaults]:
        raise InvalidError(
            f"The initial state has no {', '.join(missing)}. Give an array or a number for each "
            f"of the model's fields: {', '.join(names)}."
        )
    return names


def _supported(name: str, field: Any) -> Any:
    """The field, as a DataArray if it has named dimensions."""
    if is_labelled(field):
        import xarray as xr

        if not hasattr(field, "coords"):
            field, encoding = xr.DataArray(field), field.encoding
            field.encoding = encoding
        field = without_stale_range(name, field)
    elif hasattr(field, "dims") or hasattr(field, "ncattrs"):
        raise InvalidError(
            f"Field `{name}` is a variable of an open file, which several threads cannot read. "
            "Give the file's path, or open it with xarray."
        )
    elif isinstance(field, list | tuple) and any(is_labelled(it) and it.ndim for it in field):
        raise InvalidError(
            f"Field `{name}` is a list of labelled arrays. Join them with `xarray.concat`, so "
            "that their coordinates, units and fill values count."
        )
    elif hasattr(field, "columns"):
        raise InvalidError(f"Field `{name}` is a table. Give a DataArray or a plain array.")
    return field


def _check_packing(
    name: str, field: Any, declared: Mapping[str, Any], dtype: np.dtype, is_commit: bool
) -> None:
    """Refuses an array whose packing may only be a model's attributes, which a commit shows."""
    encoding = getattr(field, "encoding", {})
    stated = encoding | coding_of(field)
    for key, neutral in ("scale_factor", 1), ("add_offset", 0):
        if np.array_equal(stated.get(key, neutral), neutral):
            continue
        is_the_models = key in declared and np.array_equal(stated[key], declared[key])
        # Only a file is packed, from floats into integers. A commit's cells may have been cast.
        is_file = "dtype" in encoding or not is_labelled(field)
        stored = np.dtype(stated.get("dtype", field.dtype))
        is_packed = is_file and stored.kind != "f" and dtype.kind == "f"
        if (is_the_models and is_commit) or ((is_the_models or is_commit) and not is_packed):
            raise InvalidError(
                f"Field `{name}` is {stored} with a model's `{key}`, so it may not be packed. "
                "If it is from Stratus, give the path of an export. Otherwise give plain values."
            )


def _check_values(name: str, values: np.ndarray, dtype: np.dtype) -> None:
    if values.dtype.kind not in "biuf":
        raise InvalidError(f"Field `{name}` holds {values.dtype}, which is not numbers.")
    highest = float(np.finfo(dtype).max) if dtype.kind == "f" else np.iinfo(dtype).max
    lowest = -highest if dtype.kind == "f" else -highest - 1
    # Python compares integers with floats exactly, and NaN fails both comparisons.
    in_range = lowest <= values.min().item() and values.max().item() <= highest
    if np.ma.is_masked(values) or not in_range:
        raise InvalidError(
            f"Field `{name}` has values that are missing, not finite or beyond {dtype}. "
            'Fill them first, for example with `fillna`, or declare a type such as "f4?". Values '
            "beyond a `valid_range` count as missing, so drop that attribute if it no longer "
            "applies."
        )
    if dtype.kind == "i" and values.dtype.kind == "f" and (values != np.rint(values)).any():
        raise InvalidError(f"Field `{name}` has fractions, but the model declares it {dtype}.")
