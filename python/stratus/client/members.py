"""Finds the members in what is given for a vector, and puts them in the simulation's order."""

import json
import re
from collections import Counter
from collections.abc import Collection, Mapping, Sequence
from typing import Any, Self

import numpy as np

from stratus.client.coordinates import MEMBER_NAME, axis_of
from stratus.decoding import decoded
from stratus.errors import InvalidError
from stratus.grid import AXES
from stratus.model import vectors
from stratus.placing.quantities import check_one_time

#: The attribute of a simulation that has its members' labels.
LABELS = "stratus_members"


class Labels:
    """The labels of a simulation's members. Vectors of one size have the same members."""

    def __init__(self, by_size: Mapping[int, list[Any]] | None = None) -> None:
        """Without `by_size` the simulation is new, and the first labelled field gives the order."""
        self._is_new, self._by_size = by_size is None, dict(by_size or {})

    @classmethod
    def from_metadata(cls, metadata: Mapping[str, Any]) -> Self:
        """Those of a simulation that exists."""
        lists = json.loads(metadata.get("attributes", {}).get(LABELS, "[]"))
        return cls({len(labels): labels for labels in lists})

    def attributes(self) -> dict[str, str]:
        """The attributes in which a simulation keeps them."""
        lists = [labels for _, labels in sorted(self._by_size.items())]
        return {LABELS: json.dumps(lists)} if lists else {}

    def coordinates(self, types: Mapping[str, str]) -> dict[str, Any]:
        """The coordinates that they give to a Dataset of these fields."""
        dimensions = vectors.member_dimensions(types)
        return {
            dimensions[name][0]: np.array(labels, object if isinstance(labels[0], str) else None)
            for name, declared in types.items()
            if (labels := self._by_size.get(vectors.size_of(declared) or 0))
        }

    def learn(self, fields: Mapping[str, Any], types: Mapping[str, str]) -> None:
        """Takes a new simulation's labels from its fields, before any is put in their order."""
        for name, declared in types.items():
            if size := vectors.size_of(declared):
                self._order(name, fields[name], size)

    def check_stated(
        self, source: Any, fields: Mapping[str, Any], types: Mapping[str, str]
    ) -> None:
        """Raises if a Dataset's attribute alone gives its members another order, as a URL's can."""
        stated = Labels.from_metadata({"attributes": getattr(source, "attrs", {})})._by_size
        for name, declared in types.items():
            size = vectors.size_of(declared) or 0
            own, wanted = stated.get(size, []), self._by_size.get(size, [])
            if own == wanted or {*own} != {*wanted} or not hasattr(field := fields[name], "coords"):
                continue
            if (
                field.ndim
                and (dimension := _member_dimension(name, field, size)) not in field.coords
            ):
                raise InvalidError(
                    f"`{name}` has no coordinate `{dimension}`, but its state had the members "
                    f"{own}, and this one's are {wanted}. Give it that coordinate, or use "
                    "`drop_attrs(deep=False)` to take them by position."
                )

    def aligned(self, name: str, field: Any, size: int) -> Any:
        """A vector field, with its members in the simulation's order if they have labels."""
        if hasattr(field, "iloc"):
            return field.to_numpy()[..., self._order_in_pandas(field, size)]
        return field.isel(order) if (order := self._order(name, field, size)) else field

    def aligned_table(self, table: Any, fields: Collection[str]) -> Any:
        """The same for each vector in a table. `fields` are the names that nodes store."""
        for name, size in vector_sizes(fields).items():
            if hasattr(table, "coords") and not isinstance(table, Mapping):
                table = table.to_dataset()
            is_there = isinstance(table, Mapping) and name in table
            if is_there and hasattr(table[name], "iloc") and table[name].ndim == 2:
                table = {
                    **table,
                    name: table[name].iloc[:, self._order_in_pandas(table[name], size)],
                }
            elif is_there and (order := self._order(name, table[name], size)):
                is_dataset = hasattr(table, "isel")
                table = table.isel(order) if is_dataset else {**table, name: table[name][order]}
        return table

    def _order_in_pandas(self, given: Any, size: int) -> list[int] | slice:
        """A Series' entries or a DataFrame's columns, by name if they have the members' labels."""
        own, wanted = given.axes[-1].tolist(), self._by_size.get(size, [])
        is_labelled = Counter(own) == Counter(wanted)
        return list(map(own.index, wanted)) if is_labelled else slice(None)

    def _order(self, name: str, field: Any, size: int) -> dict[Any, list[int]]:
        """The selection that puts a field's members in order. It is empty if they are."""
        if not hasattr(field, "coords") or not field.ndim:
            return {}
        if (dimension := _member_dimension(name, field, size)) not in field.coords:
            return {}
        values = field[dimension].to_numpy()
        own = values.tolist() if values.dtype.kind in "iuf" else list(map(_text, values))
        lead = f"`{name}` has the members {own}"
        advice = f"or drop the coordinate `{dimension}` to take them by position"
        if len(set(own)) < size:
            raise InvalidError(f"{lead}, so some come twice. Correct the labels, {advice}.")
        wanted = self._by_size.setdefault(size, own) if self._is_new else self._by_size.get(size)
        if wanted is None and own != sorted(own, key=_counting_order):
            raise InvalidError(f"{lead}, but the state's have no labels. Sort them, {advice}.")
        if wanted is None or own == wanted:
            return {}
        if set(own) != set(wanted):
            raise InvalidError(f"{lead}, but the state's are {wanted}. Rename them, {advice}.")
        return {dimension: [own.index(label) for label in wanted]}


def vector_sizes(fields: Collection[str]) -> Counter[str]:
    return Counter(name.partition("[")[0] for name in fields if "[" in name)


def split(name: str, field: Any, size: int, shape: Sequence[int] | None) -> list[Any]:
    """A view of each member. `shape` is the grid's, if that is known.

    A DataArray may have the members along any dimension. Another array has them last, or else
    first. A single number stands for every member.
    """
    if not hasattr(field, "shape"):
        try:
            field = np.ma.asarray(field)
        except ValueError as error:
            raise InvalidError(f"The members of `{name}` differ in shape: {error}") from error
    if field.shape == ():
        return [field] * size
    if hasattr(field, "dims"):
        dimension = _member_dimension(name, field, size)
        return [field.isel({dimension: number}, drop=True) for number in range(size)]
    is_first, is_last = field.shape[0] == size, field.shape[-1] == size
    if is_first and is_last and shape is not None:
        is_last = fits(field.shape[:-1], shape) or not fits(field.shape[1:], shape)
    if not (is_first or is_last):
        raise InvalidError(
            f"`{name}` has shape {field.shape}, but the model declares {size} members. Give them "
            "along the last axis."
        )
    if isinstance(field, np.ndarray):
        return [field[(..., number) if is_last else (number, ...)] for number in range(size)]
    return [_Member(field, number, is_last) for number in range(size)]


def check_time(name: str, field: Any, size: int, source: Any) -> None:
    """Raises if the labels of a vector, or of its Dataset, give its members different times."""
    if hasattr(field, "coords") and field.ndim:
        labelled = source if hasattr(source, "data_vars") else field
        check_one_time(name, _member_dimension(name, field, size), labelled)


def check_not_an_axis(name: str, field: Any, size: int, shape: Sequence[int]) -> None:
    """Raises if what `split` takes for a field's members may as well be an axis of the grid."""
    if not 0 < np.ndim(field) <= len(shape):
        return
    if hasattr(field, "dims"):
        named = {axis_of(field, dim) for dim in field.dims}
        axes = zip(AXES[-len(shape) :], shape, strict=True)
        is_doubtful = any(length == size and axis not in named for axis, length in axes)
        is_doubtful &= not _names_members(field, _member_dimension(name, field, size))
    else:
        is_doubtful = fits(np.shape(field), shape)
    if is_doubtful:
        raise InvalidError(
            f"`{name}` has shape {np.shape(field)}, as one field on the grid {tuple(shape)} has, "
            f"but the model declares {size} members. Give it every axis of the grid and then one "
            "for the members, or name a dimension `member`."
        )


def fits(own: Sequence[int], shape: Sequence[int]) -> bool:
    """Whether an array of the shape `own` broadcasts to `shape`."""
    pairs = zip(own[::-1], shape[::-1], strict=False)
    return len(own) <= len(shape) and all(n in (1, length) for n, length in pairs)


def columns(name: str, column: Any, size: int) -> dict[str, Any]:
    """A column such as `u[3]` for each member of a vector that a table has as one column."""
    names = [f"{name}[{number}]" for number in range(size)]
    # A single dimension that is not named for the members is that of the rows.
    if hasattr(column, "coords") and (column.ndim != 1 or _names_members(column, column.dims[0])):
        return dict(zip(names, split(name, column, size, None), strict=True))
    try:
        rows: Any = decoded(name, column, exact=True)
        if rows.dtype == object and rows.ndim == 1 and rows.size:
            # A row that has no vector is a null in Arrow, and a single NaN in pandas.
            lacking = np.ma.masked_all(size, "i1")
            rows = np.ma.stack(
                [lacking if not np.ndim(it) and (it is None or it != it) else it for it in rows]
            )
        if rows.shape[1:] != (size,) and rows.size:
            raise ValueError(f"its shape is {rows.shape}")
    except (TypeError, ValueError) as error:
        raise InvalidError(f"Column `{name}` needs {size} numbers a row: {error}") from error
    return dict(zip(names, rows.reshape(-1, size).T, strict=True))


def with_rows_first(name: str, column: Any, fields: Collection[str]) -> Any:
    """A table's DataArray, with its members last. `fields` are the names that nodes store."""
    size = sum(it.startswith(f"{name}[") for it in fields)
    if not size or column.ndim != 2:
        return column
    return column.transpose(..., _member_dimension(name, column, size))


def _member_dimension(name: str, field: Any, size: int) -> Any:
    others = [dim for dim in field.dims if axis_of(field, dim) is None]
    named = [dim for dim in others if _names_members(field, dim)]
    found = [dim for dim in named or others if field.sizes[dim] == size]
    if len(found) != 1:
        raise InvalidError(
            f"`{name}` has the dimensions {dict(field.sizes)}, but the model declares {size} "
            "members. Give it one dimension of that length that is named `member`."
        )
    return found[0]


def _names_members(field: Any, dim: Any) -> bool:
    names = dim, field[dim].attrs.get("standard_name", "")
    return any(MEMBER_NAME.fullmatch(str(name)) for name in names)


def _text(label: Any) -> str:
    """A label as the same text, whichever format or unit of time it was stored in."""
    if isinstance(label, np.datetime64 | np.timedelta64):
        label = label.astype(f"{label.dtype.kind}8[s]")
    return label.decode() if isinstance(label, bytes) else str(label)


def _counting_order(label: Any) -> Any:
    """A key by which "m2" comes before "m10"."""
    return re.sub(r"\d+", lambda it: it[0].zfill(20), label) if isinstance(label, str) else label


class _Member:
    """One member of a Zarr, HDF5 or Dask array, which is read only a box at a time."""

    def __init__(self, array: Any, number: int, is_last: bool) -> None:
        self._array, self._number, self._is_last = array, number, is_last
        self.shape = array.shape[:-1] if is_last else array.shape[1:]
        self.ndim = len(self.shape)
        #: They say how the values are packed, and which are missing.
        self.attrs = getattr(array, "attrs", {})

    def __getitem__(self, box: tuple[slice, ...]) -> Any:
        return self._array[(*box, self._number) if self._is_last else (self._number, *box)]
