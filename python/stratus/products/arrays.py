"""An expression on a known grid: a term for each element, with dimensions and coordinates."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace
from numbers import Integral
from typing import Any

import numpy as np
import xarray as xr

from stratus.errors import InvalidError
from stratus.grid import AXES, TOLERANCE
from stratus.products import terms
from stratus.products.passes import MEMBER, X, Y, Z
from stratus.products.terms import Term

#: The operations whose result has the attributes of this operand, such as its units.
_KEEP_ATTRIBUTES = dict.fromkeys(("fill", "maximum", "minimum", "float32", "float64"), 0) | {
    "where": 1
}


class NoDimensionError(InvalidError):
    def __init__(self, dim: Any, dims: Sequence[Any]) -> None:
        super().__init__(f"There is no dimension {dim!r} among {tuple(dims)}.")
        self.dim, self.dims = dim, dims

    def __reduce__(self) -> tuple[Any, ...]:
        return type(self), (self.dim, self.dims)


@dataclass(frozen=True)
class Axis:
    """One of z, y, x and members. It has no name and one element if the array lacks it."""

    name: str | None = None
    length: int = 1
    wraps: bool = False
    #: Element `i` lies at cell `start + i * step` of the grid.
    start: int = 0
    step: int = 1
    #: Whether it comes from a user's array, whose coordinates need not be the grid's.
    is_given: bool = False
    #: Whether each element is one cell. So is one that was selected, though it has no name.
    is_cells: bool = False


@dataclass(frozen=True)
class Array:
    """A lazy array."""

    term: Term
    axes: tuple[Axis, ...] = (Axis(),) * 4
    coordinates: Mapping[str, xr.Variable] = field(default_factory=dict)
    attributes: Mapping[str, Any] = field(default_factory=dict)
    #: The heights of its levels in metres, in every column of the grid, or why those are not known.
    heights: Term | str = "it has no levels"

    @property
    def dims(self) -> tuple[str, ...]:
        """The names of its dimensions."""
        return tuple(axis.name for axis in self.axes if axis.name)

    @property
    def shape(self) -> tuple[int, ...]:
        """Its lengths along all four axes."""
        return tuple(axis.length for axis in self.axes)

    @property
    def anchors(self) -> tuple[tuple[int, int], ...]:
        """Where it lies along y and x."""
        return tuple((self.axes[slot].start, self.axes[slot].step) for slot in (Y, X))

    def slot(self, dim: Any) -> int:
        """The number of an axis. Its usual name works even if the Dataset has another."""
        for names in ([axis.name for axis in self.axes], (*AXES, "member")):
            if dim in names and self.axes[slot := list(names).index(dim)].name:
                return slot
        raise NoDimensionError(dim, self.dims)

    def with_axis(self, slot: int, axis: Axis) -> "Array":
        """The same with another axis. The coordinates and heights along the old one are dropped."""
        name, heights = self.axes[slot].name, self.heights
        if isinstance(heights, Term) and (slot == Z or _varies(heights, slot)):
            heights = f"it has been reduced along {name}"
        return replace(
            self,
            axes=(*self.axes[:slot], axis, *self.axes[slot + 1 :]),
            coordinates={k: v for k, v in self.coordinates.items() if name not in v.dims},
            heights=heights,
        )

    def without_axis(self, slot: int) -> "Array":
        """The same, for a term that has been reduced along an axis."""
        return self.with_axis(slot, Axis(start=self.axes[slot].start))

    def selected(self, dim: str, index: Any) -> "Array":
        """The elements at a position, a slice or a list of positions."""
        slot = self.slot(dim)
        old, positions = self.axes[slot], _positions(dim, index, self.axes[slot].length)
        if isinstance(positions, tuple) and slot in (Y, X):
            raise InvalidError(f"Select along {dim} with a number, or with a slice that rises.")
        step = positions.step if isinstance(positions, range) and len(positions) > 1 else 1
        is_single = isinstance(index, Integral) or getattr(index, "ndim", None) == 0
        axis = Axis(
            None if is_single else old.name,
            len(positions),
            old.wraps and positions == range(old.length),
            old.start + positions[0] * old.step,
            old.step * step,
            old.is_given,
            old.is_cells,
        )
        chosen = {old.name: positions[0] if is_single else np.array(positions)}
        spread = step if isinstance(positions, range) else None
        along = {k: _spread(v.isel(chosen), spread) for k, v in self._along(slot).items()}
        heights = self.heights
        if isinstance(heights, Term) and slot == Z:
            heights = terms.selected(heights, slot, positions)
        new, term = self.with_axis(slot, axis), terms.selected(self.term, slot, positions)
        return replace(new, term=term, coordinates={**new.coordinates, **along}, heights=heights)

    def positions_of(self, dim: str, labels: Any, method: str | None) -> Any:
        """What `selected` takes for these coordinates."""
        axis = self.axes[self.slot(dim)]
        known = {k: v for k, v in self.coordinates.items() if k == axis.name}
        positions = xr.DataArray(np.arange(axis.length), known, [axis.name])
        try:
            found = positions.sel({axis.name: labels}, method=method).to_numpy()
        except (KeyError, IndexError, NotImplementedError, TypeError) as error:
            raise InvalidError(f"{labels!r} cannot be selected along {dim}: {error}") from error
        is_run = found.ndim == 1 and len(found) and (np.diff(found) == 1).all()
        return slice(found[0], found[-1] + 1) if is_run else found

    def coarsened(self, slot: int, factor: int) -> "Array":
        """The same, for a term that has been reduced over boxes. Coordinates are their means."""
        old = self.axes[slot]
        if (length := old.length // factor) == 0:
            raise InvalidError(f"{old.name} has {old.length} cells, too few for a box of {factor}.")
        wraps = old.wraps and old.length % factor == 0
        boxes = replace(old, length=length, wraps=wraps, step=old.step * factor, is_cells=False)
        new = self.with_axis(slot, boxes)
        along = {}
        for name, it in self._along(slot).items():
            if it.dtype.kind in "iuf":
                means = it.coarsen({old.name: factor}, np.mean, boundary="trim", keep_attrs=True)
                along[name] = _spread(means, factor)
        return replace(new, coordinates={**new.coordinates, **along})

    def own_heights(self) -> Term:
        """The height of each element. Raises if that is not known."""
        heights = self.heights
        for slot in Y, X:
            if isinstance(heights, str) or not _varies(heights, slot):
                continue
            axis, whole = (
                self.axes[slot],
                max(len(it.picks[slot]) for it in terms.leaves([heights])),
            )
            if axis.is_cells and not (axis.is_given and axis.length < whole):
                cells = range(axis.start, axis.start + axis.length * axis.step, axis.step)
                heights = terms.selected(heights, slot, cells)
            else:
                heights = "they vary by column, and its values are not those of single columns"
        if isinstance(heights, str):
            raise InvalidError(f"This product has no heights, because {heights}.")
        return heights

    def _along(self, slot: int) -> dict[str, xr.Variable]:
        return {k: v for k, v in self.coordinates.items() if self.axes[slot].name in v.dims}


def applied(name: str, operands: Sequence[Array]) -> Array:
    """An operation on each element. The first operand with a dimension gives its coordinates."""
    ranked = sorted(operands, key=lambda it: any(axis.is_given for axis in it.axes))
    axes = tuple(_common_axis(ranked, slot) for slot in (Z, Y, X, MEMBER))
    coordinates: dict[str, xr.Variable] = {}
    for array in ranked:
        for key, variable in array.coordinates.items():
            is_replaced = not variable.dims and key in [axis.name for axis in axes]
            if not is_replaced and {*variable.dims} <= {axis.name for axis in axes}:
                coordinates.setdefault(key, variable)
    on_levels = [it.heights for it in ranked if it.axes[Z].name] or [it.heights for it in ranked]
    heights = next((it for it in on_levels if isinstance(it, Term)), on_levels[0])
    attributes = operands[_KEEP_ATTRIBUTES[name]].attributes if name in _KEEP_ATTRIBUTES else {}
    term = terms.applied(name, *(it.term for it in operands))
    return Array(term, axes, coordinates, attributes, heights)


def _common_axis(arrays: Sequence[Array], slot: int) -> Axis:
    first, *others = [it for it in arrays if it.axes[slot].name] or arrays[:1]
    axis = first.axes[slot]
    if not axis.name:
        single = [it.axes[slot] for it in arrays]
        cells = {it.start for it in single if it.is_cells}
        furthest = max(single, key=lambda it: it.start)
        return replace(furthest, is_cells=cells == {furthest.start})
    for other in others:
        own = other.axes[slot]
        if (own.name, own.length) != (axis.name, axis.length):
            raise InvalidError(
                f"One operand has {axis.length} values along {axis.name}, and another has "
                f"{own.length} along {own.name}."
            )
        pair = [it.coordinates.get(axis.name) for it in (first, other)]
        if own.is_given and not _agree(*pair):
            raise InvalidError(
                f"An array has other coordinates along {axis.name} than what it is combined with. "
                "Interpolate it, or give its plain `.values` to match it by position."
            )
    return axis


def _agree(one: xr.Variable | None, other: xr.Variable | None) -> bool:
    if one is None or other is None:
        return True
    if not {one.dtype.kind, other.dtype.kind} <= {*"iuf"}:
        return np.array_equal(one.values, other.values)
    gap = np.abs(np.diff(one.values)).min() if one.size > 1 else 0
    return np.allclose(one.values, other.values, rtol=1e-7, atol=TOLERANCE * gap)


def _varies(term: Term, slot: int) -> bool:
    return any(len(leaf.picks[slot]) > 1 for leaf in terms.leaves([term]))


def _spread(coordinate: xr.Variable, factor: int | None) -> xr.Variable:
    """A coordinate of cells that are `factor` times as far apart, or unevenly so."""
    attributes = dict(coordinate.attrs)
    if (spacing := attributes.pop("spacing", None)) is not None and factor and coordinate.dims:
        attributes["spacing"] = spacing * factor
    return xr.Variable(coordinate.dims, coordinate.values, attributes, {"_FillValue": None})


def _positions(dim: str, index: Any, length: int) -> range | tuple[int, ...]:
    everything = range(length)
    try:
        if isinstance(index, slice):
            found: range | tuple[int, ...] = everything[index]
            found = found if (index.step or 1) > 0 else tuple(found)
        elif np.ndim(index) == 0:
            found = range(first := everything[index], first + 1)
        else:
            found = tuple(np.arange(length)[np.asarray(index)].tolist()) if len(index) else ()
    except (IndexError, TypeError, ValueError) as error:
        raise InvalidError(f"{index!r} selects no cells of {dim}, which has {length}.") from error
    if not found or np.ndim(index) > 1:
        raise InvalidError(f"{index!r} selects no cells of {dim}, which has {length}.")
    return found
