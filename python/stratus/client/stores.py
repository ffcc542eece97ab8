"""Opens the NetCDF file, Zarr store or export at a path or a URL."""

from collections.abc import Mapping, Sequence
from importlib.util import find_spec
from pathlib import Path
from typing import Any

import numpy as np

from stratus.client.coordinates import axis_of
from stratus.decoding import FILLS, coding_of, is_labelled
from stratus.errors import InvalidError
from stratus.folder import StrPath, local_path
from stratus.grid import AXES
from stratus.model import vectors
from stratus.netcdf import LOCK, require_whole
from stratus.zarr_chunks import is_zarr_array, lacks_chunks


def open_store(path: StrPath) -> Any:
    """The Dataset of an export or another Zarr store. An export is checked as it is read."""
    return open_fields(path, {}, ())[0]


def is_commit(source: Any) -> bool:
    """Whether a source is a commit's Dataset, or has been made from one."""
    return hasattr(source, "data_vars") and "stratus_digest" in source.attrs


def zarr_fill(field: Any) -> Any:
    """The number that a field has wherever its Zarr store lacked a chunk, if it may have any.

    NaN and the fill values of CF are left out, since they are decoded as missing in any case.
    """
    if is_labelled(field):
        fill, coding = field.encoding.get("fill_value"), field.encoding | coding_of(field)
    elif is_zarr_array(field) and lacks_chunks(field):
        fill, coding = field.fill_value, coding_of(field)
    else:
        return None
    is_decoded = fill != fill or any(np.array_equal(coding.get(key), fill) for key in FILLS)
    return None if is_decoded else fill


def open_fields(path: StrPath, fields: Mapping[str, str], axes: Sequence[str]) -> tuple[Any, bool]:
    """The fields at a path or a URL, and whether that is an export's."""
    import xarray as xr

    options: dict[str, Any] = {"cache": False, "decode_times": False, "decode_timedelta": False}
    kept = set(AXES).union(*vectors.member_dimensions(fields).values())
    options["mask_and_scale"] = dict.fromkeys(fields, False)
    try:
        if Path(path).suffix == ".npz":
            return dict(np.load(local_path(path))), False
        if local_path(path).is_file():
            require_whole(local_path(path))
            with LOCK:
                dataset, is_export = xr.open_dataset(local_path(path), lock=LOCK, **options), False
        else:
            dataset, is_export = _open_zarr(path, list(fields), options)
    except InvalidError:
        raise
    except (OSError, TypeError, ValueError) as error:
        advice = "" if find_spec("netCDF4") else " (NetCDF needs `pip install netcdf4`.)"
        raise InvalidError(f"Cannot open {path}: {error}{advice}") from error
    if isinstance(dataset, dict):
        return dataset, False
    # One level of an axis that the grid has says where the values lie, so it must be compared.
    used = {d: n for name in dataset.keys() & {*fields} for d, n in dataset[name].sizes.items()}
    lacking = {*axes} - {axis_of(dataset, d) for d, n in used.items() if n > 1}
    kept |= {str(d) for d in used if d in dataset.coords and axis_of(dataset, d) in lacking}
    return dataset.squeeze(
        [d for d, n in dataset.sizes.items() if n == 1 and d not in kept]
    ), is_export


def _open_zarr(path: StrPath, fields: Sequence[str], options: dict[str, Any]) -> tuple[Any, bool]:
    """A field keeps its fill value only if a chunk may be lacking, so see `zarr_fill`."""
    import xarray as xr
    import zarr

    from stratus.client import export_store

    store = export_store.zarr_store(path)
    export = export_store.open_export(store, fields)
    try:
        dataset = xr.open_dataset(export or store, engine="zarr", **options)  # type: ignore[arg-type]
    except KeyError:
        # xarray needs names for the dimensions of every array, and Zarr does not.
        return _unnamed_arrays(path, zarr.open_group(store, mode="r"), fields), False
    for name in dataset.variables.keys() & {*fields}:
        if dataset[name].dtype == bool and is_commit(dataset):
            # No option of `open_dataset` keeps it from heeding an attribute `dtype`.
            dataset[name] = xr.backends.ZarrStore.open_group(export or store).get_variables()[name]
        field = dataset.variables[name]
        # Zarr 2 has one fill value for missing cells and absent chunks, and 0 is its default.
        if "fill_value" not in field.encoding and coding_of(field) == {"_FillValue": 0}:
            field.encoding["fill_value"] = field.attrs.pop("_FillValue")
        elif zarr_fill(field) is not None and (
            export or not lacks_chunks(zarr.open_array(store, path=str(name), mode="r"))
        ):
            del field.encoding["fill_value"]
    return dataset, export is not None


def _unnamed_arrays(path: StrPath, group: Any, fields: Sequence[str]) -> dict[str, Any]:
    """The fields of a Zarr group as plain arrays, whose axes go by their positions."""
    arrays = dict(group.arrays())
    unnamed = {
        name
        for name, array in arrays.items()
        if not getattr(array.metadata, "dimension_names", array.attrs.get("_ARRAY_DIMENSIONS"))
    }
    if not arrays.keys() & {*fields} <= unnamed:
        raise InvalidError(
            f"In {path}, {sorted(unnamed)} have no names for their dimensions, though other arrays "
            "have. Give them `dimension_names`, or remove them."
        )
    return {name: arrays[name] for name in fields if name in arrays}
