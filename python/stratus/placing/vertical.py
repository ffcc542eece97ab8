"""A domain's levels, and the order in which an array's labels put its own."""

import functools
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from typing import Any, Self

import numpy as np

from stratus.client import altitudes
from stratus.client.coordinates import (
    COLUMN_KEY,
    DIRECTION_KEY,
    axes_named,
    centres_of,
    is_close,
    is_pressure,
    labels_of,
    listed,
    names_levels,
    points_down,
)
from stratus.errors import InvalidError
from stratus.grid import Grid, heights_digest
from stratus.units import conversion, split_units

#: An attribute of a z that only numbers the levels: whether it rises (1) or falls (-1) upwards.
#: A simulation whose grid does not say which way is up has it too, of the order of its cells.
UPWARDS_KEY = "stratus_upwards"
AS_IT_IS, TURNED = slice(None), slice(None, None, -1)


@dataclass(frozen=True)
class Vertical:
    """The levels of a grid or a mesh."""

    #: The coordinate z, unless the levels have none and any label fits them.
    values: np.ndarray | None
    #: Its CF attributes, and its units if those are known.
    meaning: Mapping[str, Any] = field(default_factory=dict)
    units: str | None = None
    #: Whether z is a height, and whether that is known to count from sea level.
    is_height: bool = False
    is_above_sea: bool = False
    #: If heights vary by column, z counts the levels. This gives one column's heights, if it can.
    column: Callable[[], np.ndarray | None] | None = None
    #: The coordinate that the domain's own files have in place of z.
    alias: "Vertical | None" = None
    #: Whether any numbers that rise fit, since those of the domain's files are not known.
    takes_any_numbers: bool = False
    #: What `upwards` was by the labels of the first state.
    first_upwards: int = 0

    @classmethod
    def of_grid(cls, grid: Grid, heights: Callable[[], Any] | None = None) -> Self:
        """`heights` gives the grid's, if they vary by column. A description has only their hash."""
        is_height = bool(grid.crs or grid.levels) and not grid.vertical
        made = cls(
            grid.coordinates()["z"],
            grid.vertical or ({"positive": "up"} if grid.crs else {}),
            grid.units["z"],
            is_height,
            is_height and bool(grid.crs),
        )
        if grid.heights is None and not heights_digest({"z": {"attributes": grid.vertical or {}}}):
            return made

        def column() -> np.ndarray | None:
            found = heights() if heights else None
            return None if found is None else found[:, 0, 0]

        return made.by_column(column)

    @classmethod
    def of_values(cls, values: Any, attributes: Mapping[str, Any]) -> Self:
        """The levels of a coordinate that Stratus has labelled."""
        values = np.asarray(values, "f8")
        if (attributes.get("standard_name"), attributes.get("units")) == ("altitude", "m"):
            return cls(values, {"positive": "up"}, "m", is_height=True, is_above_sea=True)
        return cls(values, attributes, attributes.get("units"))

    @classmethod
    def of_state(cls, state: Any) -> Self | None:
        """The levels of a commit's Dataset, which may have lost some of its labels and fields."""
        if "z" not in state.dims:
            return None
        if "z" not in state.coords:
            return cls(None)
        z, heights = state["z"], state.get("height")
        found = cls.of_values(z.values, z.attrs)
        if z.attrs.get("standard_name") != "model_level_number":
            return replace(found, takes_any_numbers=found._kind == "number")

        def column() -> np.ndarray | None:
            if heights is None or "z" not in heights.dims:
                return None
            return heights.isel({dim: 0 for dim in heights.dims if dim != "z"}).values

        return replace(found.by_column(functools.cache(column)), takes_any_numbers=True)

    def by_column(self, column: Callable[[], np.ndarray | None]) -> Self:
        """The same number of levels, whose heights vary by column."""
        meaning = {"standard_name": "model_level_number"}
        meaning |= {key: it for key, it in self.meaning.items() if key == UPWARDS_KEY}
        return type(self)(self.values, meaning, "1", column=column)

    @property
    def upwards(self) -> int:
        """1 if the first level is the lowest, -1 if it is the highest, and 0 if that is unknown."""
        if self.first_upwards:
            return self.first_upwards
        if self.column and (heights := self.column()) is not None:
            return _direction(heights)
        if self.values is None or not (self.meaning or self.is_height or self._kind == "pressure"):
            return 0
        return _direction(self.values) if self.is_height else upwards_of(self._label)

    def order(self, name: str, array: Any, side: slice = AS_IT_IS) -> slice:
        """The selection along z that gives an array the levels `side`. Raises if there is none.

        A coordinate like the domain's must have its values. Any other label says only which way is
        up. An array with one more level than the domain has the faces between the levels.
        """
        own = array["z"] if "z" in array.coords else None
        others = self._labels_beside_z(array, side)
        if self.values is None:
            labels = [own, *others][own is None :]
            return self._order_by_direction(name, labels, None, side == AS_IT_IS)
        if array.sizes["z"] == len(self.values) + 1:
            return self._order_of_faces(name, own, others)
        alike = [it for it in others if self._is_like(it)]
        if alike and (own is None or (_kind(own) == "number" and self._kind != "number")):
            return self._order_of_any(name, alike, side)
        order = None if own is None else self._order_of_own(name, own, side)
        if order is not None and self._kind != "number":
            return order
        return self._order_by_direction(name, others, order, side == AS_IT_IS)

    def upwards_by(self, arrays: Iterable[Any]) -> int:
        """The `upwards` on which these placed arrays' labels agree, if the levels have none."""
        labelled = (it for it in arrays if "z" in getattr(it, "dims", ()) and not self.upwards)
        labels = (label for it in labelled for label in self._labels_beside_z(it, AS_IT_IS))
        return sum({*map(upwards_of, labels)})

    def _labels_beside_z(self, array: Any, side: slice) -> list[Any]:
        return [
            it
            for key, it in array.coords.items()
            if it.dims == ("z",) and key != "z" and (names_levels(it) or self._has(it, side))
        ]

    def check_spread(self, name: str, array: Any, side: slice = AS_IT_IS) -> None:
        """Raises if an array with no levels, which stands for all of them, is of one level."""
        for key, it in array.coords.items() if array.ndim else ():
            if it.ndim or str(key).startswith(("origin_", "radar_")):
                continue
            if axes_named(it) != ["z"] and not (names_levels(it) and self._kind == "pressure"):
                continue
            # cfgrib gives the level 0 to a field that has none.
            is_numbered = _kind(it) == "number" and it.values != 0
            if self.values is not None and len(self.values[side]) == 1:
                if self._is_like(it):
                    self._order_of_values(name, it.expand_dims("level"), side)
            elif is_numbered or _kind(it) in ("pressure", "altitude", self._kind):
                label = it.attrs.get("original_name", key)
                raise InvalidError(
                    f"Field `{name}` is of the one level {label} = {it.values}, but would fill all "
                    f"the levels. Give all of them. If it holds on each, `drop_vars({label!r})`."
                )

    @property
    def _label(self) -> Any:
        import xarray as xr

        stated = {"original_name": self.meaning.get("long_name", "")} | dict(self.meaning)
        stated |= {"units": self.units} if self.units else {}
        return xr.DataArray(self.values, dims="z", attrs=stated)

    @property
    def _kind(self) -> str:
        if self.values is None or self.column:
            return "number"
        return "altitude" if self.is_height else _kind(self._label)

    def _is_like(self, label: Any) -> bool:
        """Whether a label besides z measures what z does."""
        kind, own = _kind(label), self._kind
        is_plain_length = own == "length" and not self.meaning and kind in ("altitude", "depth")
        return (
            COLUMN_KEY not in label.attrs and own != "number" and (kind == own or is_plain_length)
        )

    def _has(self, label: Any, side: slice) -> bool:
        """Whether a label, whatever its name, has the very pressures of the levels `side`."""
        if not (is_pressure(label) and self._is_like(label)):
            return False
        try:
            self._order_of_values("", label, side)
        except InvalidError:
            return False
        return True

    def _order_of_any(self, name: str, labels: Sequence[Any], side: slice) -> slice:
        try:
            return self._order_of_values(name, labels[0], side)
        except InvalidError:
            if labels[1:]:
                return self._order_of_any(name, labels[1:], side)
            raise

    def _order_of_own(self, name: str, z: Any, side: slice) -> slice:
        try:
            return self._order_of_values(name, z, side)
        except InvalidError:
            if self.alias:
                return self.alias._order_of_values(name, z, side)
            is_number = split_units(z)[1] in (None, "", "1") and z.dtype.kind in "iuf"
            if self.takes_any_numbers and is_number and _direction(z.values) > 0:
                return AS_IT_IS
            raise

    def _order_of_values(self, name: str, z: Any, side: slice) -> slice:
        assert self.values is not None
        self.check_meaning(name, z)
        own = centres_of(z, "m" if self.is_height and altitudes.is_altitude(z) else self.units)
        wanted, step = self.values[side], min(abs(np.diff(self.values)), default=1.0)
        for order in AS_IT_IS, TURNED:
            if own.shape == wanted.shape and is_close(own[order], wanted, step):
                return order
        label = "z" if z.name == "z" else f"`{z.name}`"
        raise InvalidError(
            f"Field `{name}` has {label} at {listed(own)}, but the grid has it at "
            f"{listed(wanted)}. Interpolate it to those levels, or drop that coordinate to take "
            "the cells as they come."
        )

    def check_meaning(self, name: str, z: Any) -> None:
        """Equal values are different levels if they count another way, or from another place."""
        theirs = replace(self, units=None)._label
        for one, other, words in (z, theirs, "depths"), (theirs, z, "heights"):
            is_height = other.attrs.get("positive") == "up" or labels_of(other) & _HEIGHTS
            is_counted = self._kind == "number" and split_units(z)[1] in (None, "", "1")
            if points_down(one) and is_height and not (points_down(other) or is_counted):
                raise InvalidError(
                    f"Field `{name}` has {words} for z, unlike the grid. Convert them, or leave "
                    "out `grid=` to use its own."
                )
        is_length = conversion(split_units(z)[1] or "m", "m")
        if self.is_above_sea and is_length and (meaning := altitudes.other_meaning(z)):
            raise InvalidError(
                f"The z of field `{name}` is not above sea level, as the grid's is: its label is "
                f"'{meaning}'. Convert it, or leave out `grid=` to use its own. If it is above sea "
                "level, set its `standard_name` to 'altitude'."
            )

    def _order_of_faces(self, name: str, own: Any, others: list[Any]) -> slice:
        numbers = (self.alias or self).values
        if own is None or split_units(own)[1] not in (None, "", "1") or self._kind != "number":
            return self._order_by_direction(name, [own, *others][own is None :], None, True)
        is_turned = _direction(own.values) * _direction(numbers) < 0
        return self._order_by_direction(name, others, TURNED if is_turned else AS_IT_IS, True)

    def _order_by_direction(
        self, name: str, labels: Sequence[Any], numbered: slice | None, may_turn: bool
    ) -> slice:
        """`numbered` is the order that the levels' numbers give, if the array has those."""
        stated = {str(it.name): up for it in labels if (up := upwards_of(it))}
        if not (stated and (wanted := self.upwards)):
            return numbered or AS_IT_IS
        orders = [AS_IT_IS if up == wanted else TURNED for up in stated.values()]
        order = numbered or (orders[0] if may_turn else AS_IT_IS)
        if wrong := [key for key, it in zip(stated, orders, strict=True) if it != order]:
            raise InvalidError(
                f"By its `{wrong[0]}`, field `{name}` is upside down, though not by its other "
                "labels or its position. Turn it, or drop the label that is wrong."
            )
        return order


_HEIGHTS = {"height", "altitude", "alt"}


def upwards_of(label: Any) -> int:
    """1 if a label's first level is its lowest, -1 if it is its highest, and 0 if it cannot say."""
    if label.dtype.kind not in "iuf":
        return 0
    positive, kind = str(label.attrs.get("positive", "")).lower(), _kind(label)
    if kind == "number":
        sign = int(label.attrs.get(UPWARDS_KEY, {"up": 1, "down": -1}.get(positive, 0)))
    elif kind == "altitude" and "units" not in label.attrs:
        # It may as well number the levels.
        sign = int(positive == "up" or "standard_name" in label.attrs)
    else:
        sign = -1 if kind in ("pressure", "depth") else 1
    return sign * _direction(label.values)


def own_direction(z: Any) -> int:
    """Whether a commit's z rises (1) or falls (-1) along its cells, if it has noted that."""
    stated = z.attrs.get("spacing", z.attrs.get(DIRECTION_KEY, z.encoding.get(DIRECTION_KEY, 0)))
    return int(np.sign(stated))


def _kind(label: Any) -> str:
    """What a label of levels measures."""
    units = split_units(label)[1]
    if is_pressure(label):
        return "pressure"
    if altitudes.is_altitude(label):
        return "altitude"
    if units and conversion(units, "m"):
        return "depth" if points_down(label) else "length"
    return "number"


def _direction(values: Any) -> int:
    """1 if the values only rise, -1 if they only fall, and otherwise 0. Some may be missing."""
    values = np.asarray(values, "f8")
    steps = np.diff(values[~np.isnan(values)])
    return int((steps > 0).all()) - int((steps < 0).all())
