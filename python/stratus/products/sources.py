"""The values that a product starts from: the fields of a state, and arrays that its user gives."""

import contextlib
import hashlib
from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass, field, replace
from typing import Any, NamedTuple

import numpy as np
import xarray as xr

from stratus.cached import cached_property
from stratus.client import grid_mappings
from stratus.client.coordinates import axis_of, columns_along, has_own_grid, points_down
from stratus.client.described_grid import described_grid
from stratus.errors import InvalidError
from stratus.grid import AXES, heights_digest
from stratus.placing import horizontal
from stratus.placing.domain import Domain, placed
from stratus.products import terms
from stratus.products.arrays import Array, Axis
from stratus.products.passes import MEMBER, Z
from stratus.products.terms import Term
from stratus.units import conversion


class Field(NamedTuple):
    """The source of a leaf that reads a commit. Commits are numbered within one request."""

    commit: int
    name: str


@dataclass(frozen=True, eq=False)
class Values:
    """The source of a leaf that reads an array, whose values are sent with the product."""

    #: Along z, y, x and members.
    array: np.ndarray
    key: bytes = field(init=False)
    commit = None

    def __post_init__(self) -> None:
        digest = hashlib.sha256(repr((self.array.shape, self.array.dtype)).encode())
        digest.update(self.array.data)
        object.__setattr__(self, "key", digest.digest())


@dataclass(frozen=True)
class Source:
    """A state, of which only the names, types and coordinates are used."""

    dataset: xr.Dataset
    #: The dimensions of its grid, in order, and which of them wrap round.
    dims: Sequence[str]
    periodic: Sequence[bool]
    #: Its number, if it is a commit that nodes read, and the fields that may be missing there.
    commit: int | None = None
    missing: Collection[str] = ()

    @property
    def shape(self) -> tuple[int, ...]:
        """The grid's shape along all of z, y and x."""
        return (1, 1, *(self.dataset.sizes[dim] for dim in self.dims))[-3:]

    def field(self, name: str) -> Array:
        """One of its fields."""
        if name not in self.dataset.data_vars:
            known = ", ".join(map(str, self.dataset.data_vars))
            raise InvalidError(f"The state has no field {name!r}. It has: {known}.")
        variable = self.dataset.variables[name]
        array = self._along(variable.dims, self.dataset.sizes, self._stored(name))
        return replace(array, attributes=variable.attrs, heights=self._heights())

    def coordinate(self, dim: str) -> Array:
        """The coordinate along one of its dimensions."""
        dim = dict(zip(AXES[-len(self.dims) :], self.dims, strict=True)).get(dim, dim)
        if dim not in self.dataset.dims or self.dataset[dim].dtype.kind not in "iuf":
            raise InvalidError(f"The state has no dimension {dim!r} whose labels are numbers.")
        variable = self.dataset[dim].variable
        array = self._along([dim], self.dataset.sizes, _sent(variable, self.dims))
        return replace(array, attributes=variable.attrs, heights=self._heights())

    def given(self, values: Any) -> Array:
        """A user's array. A plain one lies along the grid's last dimensions."""
        return self._array(self._placed(values) if isinstance(values, xr.DataArray) else values)

    def check_is_at(self, other: "Source") -> None:
        """Raises unless the cells of two states are in the same places."""
        own, theirs = self._labels, other._labels
        is_same = own.shape == theirs.shape and all(
            own[a].variable.equals(theirs[b].variable)
            for a, b in zip(own.dims, theirs.dims, strict=True)
        )
        if not is_same or (self._domain.grid and self._domain.grid.crs is None) != (
            other._domain.grid and other._domain.grid.crs is None
        ):
            raise InvalidError("Its coordinates differ.")
        other._placed(own.rename(dict(zip(own.dims, theirs.dims, strict=True))))
        horizontal.check_same_places(self._domain.places, other._domain.places)

    @cached_property
    def _labels(self) -> xr.DataArray:
        """An array of its grid's shape, with its coordinates."""
        own = self.dataset.coords.variables.items()
        zeros = np.broadcast_to(0, [self.dataset.sizes[dim] for dim in self.dims])
        return xr.DataArray(zeros, {k: v for k, v in own if {*v.dims} <= {*self.dims}}, self.dims)

    @cached_property
    def _domain(self) -> Domain:
        fields, shape, grid = {"the state": self._on_axes(self._labels)}, self._labels.shape, None
        # A Dataset of the user's may be uneven. Its coordinates are then only compared as numbers.
        with contextlib.suppress(InvalidError):
            crs = grid_mappings.projection(self.dataset, fields)
            grid = described_grid(
                fields, shape, crs, self.commit is not None or has_own_grid(self.dataset)
            )
        places = None
        if not (grid and grid.crs):
            places = horizontal.sampled_places(fields.values(), self.dataset, shape)
        heights = self.dataset.get("height")
        column = (
            None if heights is None else lambda: heights.transpose(*self.dims)[:, :1, :1].values
        )
        return Domain.of(grid, shape, places, column)

    def _on_axes(self, values: xr.DataArray, count: int = 3) -> xr.DataArray:
        """An array whose dimensions along the first `count` of z, y and x have those names.

        A dimension that the state lacks is one of members, unless its labels make it a whole axis.
        """
        names: dict[Any, str] = {}
        for axis, dim in zip(AXES[-len(self.dims) :], self.dims, strict=True):
            whole = (it for it, n in values.sizes.items() if n == self.dataset.sizes[dim])
            labelled = (it for it in whole if it not in self.dims and axis_of(values, it) == axis)
            own = dim if dim in values.dims else next(labelled, axis)
            names |= {own: axis} if own != axis and axis in AXES[:count] else {}
        stated = {
            it: values[it].assign_attrs(original_name=it) for it in names if it in values.coords
        }
        others = [it for it in names.values() if it in values.coords]
        return values.assign_coords(stated).drop_vars(others).rename(names)

    def _placed(self, values: xr.DataArray) -> xr.DataArray:
        """An array in the state's order. Raises if its labels put it elsewhere."""
        axes = dict(zip(AXES[-len(self.dims) :], self.dims, strict=True))
        moved, domain = self._on_axes(values), self._domain
        crs = grid_mappings.projection(None, {"operand": moved})
        if all(moved.sizes.get(axis, n) == n for axis, n in zip("yx", self.shape[1:], strict=True)):
            # Where the state has no coordinate, the array goes by position.
            unknown = [
                it for it in axes if it in moved.dims and axes[it] not in self.dataset.coords
            ]
            moved = self._placed_on(domain, moved.drop_vars(unknown, errors="ignore"), crs)
        else:
            if crs and domain.grid and domain.grid.crs:
                horizontal.check_projection("operand", crs, domain.grid)
            moved = self._placed_on(Domain(domain.vertical), moved, None)
        return moved.rename(
            {axis: it for axis, it in axes.items() if axis != it and axis in moved.dims}
        )

    def _placed_on(self, domain: Domain, values: xr.DataArray, crs: Any) -> xr.DataArray:
        """Some of the levels are compared later, with what they are combined with."""
        values = values.assign_coords(columns_along("z", values.coords))
        if values.sizes.get("z", self.shape[Z]) != self.shape[Z]:
            if domain.vertical and "z" in values.coords:
                domain.vertical.check_meaning("operand", values["z"])
            domain = replace(domain, vertical=None)
        values = placed("operand", values, domain, None, crs, is_flat=True)
        # Those that fit the state's may have been in other units.
        fitted = ["z"] * bool(domain.vertical) + ["y", "x"] * bool(domain.grid)
        own = self._on_axes(self._labels)
        return values.assign_coords(
            {it: own[it].variable for it in fitted if it in values.indexes and it in own.indexes}
        )

    def _array(self, values: Any) -> Array:
        if isinstance(values, xr.DataArray | xr.Variable):
            labels = getattr(values, "coords", {})
            coordinates = {str(dim): labels[dim].variable for dim in values.dims if dim in labels}
            variable = xr.Variable(values.dims, values.to_numpy())
        else:
            plain = np.ma.filled(values.astype("f8"), np.nan) if np.ma.isMA(values) else values
            if (ndim := np.ndim(plain)) > len(self.dims):
                raise InvalidError("Give an array that has members as a DataArray.")
            variable, coordinates = xr.Variable(self.dims[len(self.dims) - ndim :], plain), {}
        array = self._along(variable.dims, variable.sizes, _sent(variable, self.dims))
        for axis, most in zip(array.axes, self.shape, strict=False):
            if axis.length > most:
                raise InvalidError(
                    f"An array has {axis.length} cells along {axis.name}, not {most}."
                )
        axes = tuple(replace(axis, is_given=True) for axis in array.axes)
        return Array(array.term, axes, coordinates, heights="it is an array that was given")

    def _along(self, dims: Sequence[Any], sizes: Any, leaf: Callable[[terms.Picks], Term]) -> Array:
        axes = [Axis()] * 4
        for dim in dims:
            slot = _slot(dim, self.dims)
            if axes[slot].name:
                raise InvalidError(
                    f"An array has the dimensions {tuple(dims)}. It may have those of the grid, "
                    f"{tuple(self.dims)}, and one of members."
                )
            wraps = slot != MEMBER and self.periodic[self.dims.index(dim)]
            wraps = wraps and sizes[dim] == self.shape[slot]
            axes[slot] = Axis(str(dim), sizes[dim], wraps, is_cells=True)
        labels = self.dataset.coords.variables.items()
        coordinates = {str(k): v for k, v in labels if {*v.dims} <= {*dims}}
        return Array(leaf(tuple(range(axis.length) for axis in axes)), tuple(axes), coordinates)

    def _stored(self, name: str) -> Callable[[terms.Picks], Term]:
        variable, commit = self.dataset.variables[name], self.commit
        if commit is None:
            return _sent(variable, self.dims)
        dtype = variable.dtype.str[1:]
        return lambda picks: terms.leaf(Field(commit, name), picks, dtype, name in self.missing)

    def _heights(self) -> Term | str:
        if len(self.dims) < 3:
            return "the grid has no levels"
        levels = self.dataset[self.dims[Z]].variable
        if heights_digest({"z": {"attributes": levels.attrs}}) and "height" in self.dataset:
            return self._along(self.dims, self.dataset.sizes, self._stored("height")).term
        factor = conversion(levels.attrs.get("units") or "m", "m")
        if factor is None or points_down(levels) or levels.dtype.kind not in "iuf":
            return f"its levels are not heights, but {levels.attrs}"
        metres = xr.Variable(levels.dims, levels.values.astype("f8") * factor)
        return self._along(levels.dims, self.dataset.sizes, _sent(metres, self.dims)).term


def _slot(dim: Any, grid: Sequence[str]) -> int:
    return 3 - len(grid) + grid.index(dim) if dim in grid else MEMBER


def _sent(variable: xr.Variable, grid: Sequence[str]) -> Callable[[terms.Picks], Term]:
    """Makes the leaf of an array that goes with the product. An infinity is missing."""

    def leaf(picks: terms.Picks) -> Term:
        if variable.dtype.kind not in "biuf" or not variable.size:
            raise InvalidError(f"A product needs numbers, not {variable.size} of {variable.dtype}.")
        ordered = variable.transpose(*sorted(variable.dims, key=lambda dim: _slot(dim, grid)))
        dtype = "f4" if np.can_cast(variable.dtype, "f4") else "f8"
        values = np.array(ordered.to_numpy(), f"<{dtype}", order="C").reshape(list(map(len, picks)))
        values[is_missing := ~np.isfinite(values)] = np.nan
        return terms.leaf(Values(values), picks, dtype, bool(is_missing.any()))

    return leaf
