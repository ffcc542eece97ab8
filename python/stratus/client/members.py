"""Splits the arrays that are given for a vector field into one array for each member."""

from collections.abc import Sequence
from typing import Any

import numpy as np

from stratus.client.coordinates import axis_of
from stratus.decoding import decoded
from stratus.errors import InvalidError

_MEMBER_LABELS = ("member", "ens", "realization", "number")


def split(name: str, field: Any, size: int, shape: Sequence[int] | None) -> list[Any]:
    """A view of each member. `shape` is the grid's, if that is known.

    A DataArray may have the members along any dimension. Another array has them last, or else
    first. A single number stands for every member.
    """
    if not hasattr(field, "shape"):
        field = np.ma.asarray(field)
    if field.shape == ():
        return [field] * size
    if hasattr(field, "dims"):
        dimension = _member_dimension(name, field, size)
        return [field.isel({dimension: number}, drop=True) for number in range(size)]
    is_first, is_last = field.shape[0] == size, field.shape[-1] == size
    if is_first and is_last and shape is not None:
        is_last = field.shape[:-1] == tuple(shape) or field.shape[1:] != tuple(shape)
    if not (is_first or is_last):
        raise InvalidError(
            f"`{name}` has shape {field.shape}, but the model declares {size} members. Give them "
            "along the last axis."
        )
    if isinstance(field, np.ndarray):
        return [field[(..., number) if is_last else (number, ...)] for number in range(size)]
    return [_Member(field, number, is_last) for number in range(size)]


def columns(name: str, column: Any, size: int) -> dict[str, Any]:
    """A column such as `u[3]` for each member of a vector that a table has as one column."""
    names = [f"{name}[{number}]" for number in range(size)]
    if hasattr(column, "coords"):
        return dict(zip(names, split(name, column, size, None), strict=True))
    try:
        rows: Any = decoded(name, column, exact=True)
        rows = np.ma.stack(list(rows)) if rows.dtype == object and rows.size else rows
        if rows.shape[1:] != (size,) and rows.size:
            raise ValueError(f"its shape is {rows.shape}")
    except (TypeError, ValueError) as error:
        raise InvalidError(f"Column `{name}` needs {size} numbers a row: {error}") from error
    return dict(zip(names, rows.reshape(-1, size).T, strict=True))


def _member_dimension(name: str, field: Any, size: int) -> Any:
    found = [dim for dim, n in field.sizes.items() if n == size and axis_of(field, dim) is None]
    if not found:
        raise InvalidError(
            f"`{name}` has the dimensions {dict(field.sizes)}, but the model declares {size} "
            "members. Give it a dimension of that length, for example with `expand_dims`."
        )
    labelled = [dim for dim in found if any(it in str(dim).lower() for it in _MEMBER_LABELS)]
    return (labelled or found)[-1]


class _Member:
    """One member of a Zarr, HDF5 or Dask array, which is read only a box at a time."""

    def __init__(self, array: Any, number: int, is_last: bool) -> None:
        self._array, self._number, self._is_last = array, number, is_last
        self.shape = array.shape[:-1] if is_last else array.shape[1:]
        self.ndim = len(self.shape)

    def __getitem__(self, box: tuple[slice, ...]) -> Any:
        return self._array[(*box, self._number) if self._is_last else (self._number, *box)]
