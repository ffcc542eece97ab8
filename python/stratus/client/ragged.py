"""Expands the layouts in which CF stores a place once for many readings.

In a *ragged* array, a count or an index says to which station or profile each reading belongs.
With *gathering*, an index says in which cell of a grid it lies.
"""

from collections.abc import Collection, Mapping
from typing import Any

import numpy as np

from stratus.decoding import decoded, is_labelled
from stratus.errors import InvalidError
from stratus.zarr_chunks import require_chunks

_COUNT, _INDEX, _GATHERED = "sample_dimension", "instance_dimension", "compress"


def expanded(dataset: Any, used: Collection[str], places: Collection[str]) -> Any:
    """The Dataset with the values of its station, profile or cell at each reading of `used`.

    A link that does not fit is ignored if neither those variables nor `places` depend on it.
    """
    import xarray as xr

    while name := _next_link(dataset, used):
        link = dataset[name]
        require_chunks(name, link, dataset.encoding.get("source"))
        along = _readings(link)
        try:
            owners, is_owned = _owners(dataset, link, used)
        except InvalidError:
            if _is_needed(dataset, link, {*used, *places} & dataset.variables.keys()):
                raise
            dataset = dataset.drop_vars(name)
            continue
        dataset = dataset.drop_vars(name).isel({along: np.flatnonzero(is_owned)})
        picks = {dim: xr.Variable(along, it[is_owned]) for dim, it in owners.items()}
        dataset = dataset.isel(picks, missing_dims="ignore")
    return dataset


def _owners(dataset: Any, link: Any, used: Collection[str]) -> tuple[dict[Any, np.ndarray], Any]:
    """The readings' owners, and which readings have one."""
    along = _readings(link)
    owners = _by_counts(dataset, link) if _COUNT in link.attrs else _by_index(dataset, link)
    is_owned = np.logical_and.reduce([it >= 0 for it in owners.values()])
    # A writer may reserve room for readings that are still to come.
    for other in used if not is_owned.all() else ():
        if along in dataset[other].dims and _has_values(dataset[other].isel({along: ~is_owned})):
            raise _refusal(link, f"gives some values of `{other}` no place")
    return owners, is_owned


def _is_needed(dataset: Any, link: Any, names: Collection[str]) -> bool:
    """Whether one of these variables may belong to a station, and not to each reading."""
    indexed = str(link.attrs.get(_INDEX) or link.attrs.get(_GATHERED)).split()
    owners = link.dims if _COUNT in link.attrs else indexed
    # Once a single station is selected, its values look like constants.
    has_constants = bool(owners) and all(it in dataset.sizes for it in owners)
    dims = (dataset[name].dims for name in names)
    return not all(_readings(link) in it if it else has_constants for it in dims)


def check_paired(columns: Mapping[str, Any], used: Collection[str]) -> None:
    """Refuses a ragged file's variables as plain columns, which would be paired by position."""
    dims = {_dims(it)[:1] for k, it in columns.items() if k in used}
    for name, column in columns.items() if len(dims - {()}) > 1 else ():
        labels = column.ncattrs() if hasattr(column, "ncattrs") else getattr(column, "attrs", ())
        if {_COUNT, _INDEX, _GATHERED}.intersection(labels):
            raise InvalidError(
                f"`{name}` says where the batch's readings are, which plain columns do not follow. "
                "Give the whole Dataset, as `xarray.open_dataset` opens it."
            )


def _next_link(dataset: Any, used: Collection[str]) -> str | None:
    """A variable that says to what the readings along one of the used dimensions belong."""
    dims = {dim for name in used for dim in dataset[name].dims}
    for name, variable in dataset.variables.items():
        if variable.attrs.keys() & {_COUNT, _INDEX, _GATHERED} and _readings(variable) in dims:
            return name
    return None


def _dims(column: Any) -> tuple[Any, ...]:
    return column.dims if is_labelled(column) else getattr(column, "dimensions", ())


def _readings(link: Any) -> Any:
    """The dimension of a link's readings."""
    return link.attrs.get(_COUNT) or (link.dims[0] if link.ndim == 1 else None)


def _by_counts(dataset: Any, link: Any) -> dict[Any, np.ndarray]:
    """Each reading's owner, or -1 if it has none."""
    counts, size = _numbers(link).clip(0), dataset.sizes[_readings(link)]
    if link.ndim > 1 or counts.sum() > size:
        raise _refusal(link, f"counts {counts.sum()} readings, but there are {size}")
    owners = np.repeat(np.arange(counts.size), counts)
    return {
        next(iter(link.dims), None): np.pad(owners, (0, size - len(owners)), constant_values=-1)
    }


def _by_index(dataset: Any, link: Any) -> dict[Any, np.ndarray]:
    """Each reading's position along each dimension that its index stands for, or -1."""
    index, dims = _numbers(link), str(link.attrs.get(_INDEX) or link.attrs[_GATHERED]).split()
    if dataset.sizes.keys().isdisjoint(dims) and len({*index[index >= 0]}) <= 1:
        return dict.fromkeys(dims, index.clip(-1, 0))
    shape = [dataset.sizes.get(dim, 0) for dim in dims]
    if index.max(initial=-1) >= np.prod(shape):
        raise _refusal(link, f"goes up to {index.max()}, but {dims} has {np.prod(shape)} places")
    positions = np.unravel_index(index.clip(0), shape)
    return {dim: np.where(index < 0, -1, it) for dim, it in zip(dims, positions, strict=True)}


def _numbers(link: Any) -> np.ndarray:
    """A link's whole numbers, with -1 for those that are missing."""
    values = np.ma.masked_invalid(decoded(link.name, link).astype("f8").ravel())
    return values.filled(-1).astype("i8")


def _has_values(variable: Any) -> bool:
    import pandas as pd

    values = decoded(variable.name, variable)
    return not (np.ma.getmaskarray(values) | pd.isna(np.ma.getdata(values))).all()


def _refusal(link: Any, reason: str) -> InvalidError:
    return InvalidError(
        f"`{link.name}` says where the batch's readings are, and it {reason}. A ragged or gathered "
        "Dataset must be given whole. To send a part, give each reading its own place first."
    )
