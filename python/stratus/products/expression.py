"""What a user writes: a product as a tree of operations. It gets a grid when it is derived."""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from numbers import Integral, Real
from typing import Any, Literal, NoReturn

import numpy as np

from stratus.errors import InvalidError

#: The dimensions to reduce. `None` stands for all of them.
Dimensions = str | Sequence[str] | None

_UFUNCS = {
    "true_divide": "divide",
    "absolute": "abs",
    "fabs": "abs",
    "bitwise_and": "logical_and",
    "bitwise_or": "logical_or",
    "invert": "logical_not",
    "isnan": "is_missing",
}


class Expression:
    """A lazy array that is computed from a commit, such as `stratus.field("dbz").max("z")`.

    It has Python's arithmetic and comparisons, `&`, `|` and `~`, NumPy's functions such as
    `np.sqrt`, and methods like xarray's. Operands are matched by the names of their dimensions, and
    then by position. Numbers, arrays and DataArrays are operands too. Arithmetic is in float64, and
    a comparison gives 1 or 0.

    A result is missing, which is NaN, if an operand is missing or if the result is not finite.
    A reduction leaves out missing values, and is missing if no value is left.
    """

    # NumPy then leaves `array + expression` to this class.
    __array_priority__ = 100

    def __init__(self, operation: str, /, *operands: "Expression", **options: Any) -> None:
        self.operation, self.operands, self.options = operation, operands, options

    def __repr__(self) -> str:
        options = (f"{name}={_brief(value)}" for name, value in self.options.items())
        return f"{self.operation}({', '.join([*map(repr, self.operands), *options])})"

    def __bool__(self) -> bool:
        raise InvalidError("A product has no value yet. Use `&`, `|`, `~` and `where`.")

    def __array__(self, *_: Any, **options: Any) -> NoReturn:
        # xarray and masked arrays never leave an operator to the operand on their right.
        raise InvalidError(
            "A product has no values yet. If a DataArray or a masked array is on the left of an "
            "operator, put the product there, or write `np.subtract(array, product)` and the like."
        )

    def __array_ufunc__(self, ufunc: np.ufunc, method: str, *inputs: Any, **options: Any) -> Any:
        from stratus.products.terms import OPERATIONS

        name = _UFUNCS.get(ufunc.__name__, ufunc.__name__)
        if method != "__call__" or options or name not in OPERATIONS:
            raise InvalidError(f"A product cannot use `np.{ufunc.__name__}` in this way.")
        return apply(name, *inputs)

    def __add__(self, other: Any) -> "Expression":
        return apply("add", self, other)

    def __radd__(self, other: Any) -> "Expression":
        return apply("add", other, self)

    def __sub__(self, other: Any) -> "Expression":
        return apply("subtract", self, other)

    def __rsub__(self, other: Any) -> "Expression":
        return apply("subtract", other, self)

    def __mul__(self, other: Any) -> "Expression":
        return apply("multiply", self, other)

    def __rmul__(self, other: Any) -> "Expression":
        return apply("multiply", other, self)

    def __truediv__(self, other: Any) -> "Expression":
        return apply("divide", self, other)

    def __rtruediv__(self, other: Any) -> "Expression":
        return apply("divide", other, self)

    def __pow__(self, other: Any) -> "Expression":
        is_square = isinstance(other, Real) and other == 2
        return apply("square", self) if is_square else apply("power", self, other)

    def __rpow__(self, other: Any) -> "Expression":
        return apply("power", other, self)

    def __neg__(self) -> "Expression":
        return apply("negative", self)

    def __abs__(self) -> "Expression":
        return apply("abs", self)

    def __lt__(self, other: Any) -> "Expression":
        return apply("less", self, other)

    def __le__(self, other: Any) -> "Expression":
        return apply("less_equal", self, other)

    def __gt__(self, other: Any) -> "Expression":
        return apply("greater", self, other)

    def __ge__(self, other: Any) -> "Expression":
        return apply("greater_equal", self, other)

    def __eq__(self, other: Any) -> "Expression":  # type: ignore[override]
        return apply("equal", self, other)

    def __ne__(self, other: Any) -> "Expression":  # type: ignore[override]
        return apply("not_equal", self, other)

    __hash__ = object.__hash__

    def __and__(self, other: Any) -> "Expression":
        return apply("logical_and", self, other)

    def __or__(self, other: Any) -> "Expression":
        return apply("logical_or", self, other)

    __rand__, __ror__ = __and__, __or__

    def __invert__(self) -> "Expression":
        return apply("logical_not", self)

    def where(self, condition: Any, other: Any = math.nan) -> "Expression":
        """These values where `condition` is not zero, and `other` elsewhere."""
        return where(condition, self, other)

    def fillna(self, value: Any) -> "Expression":
        """These values, with `value` in place of those that are missing."""
        return apply("fill", self, value)

    def isnull(self) -> "Expression":
        """1 where a value is missing, and 0 elsewhere."""
        return apply("is_missing", self)

    def notnull(self) -> "Expression":
        """0 where a value is missing, and 1 elsewhere."""
        return ~self.isnull()

    def clip(self, min: Any = None, max: Any = None) -> "Expression":
        """These values, raised to `min` and lowered to `max`."""
        raised = self if min is None else apply("maximum", self, min)
        return raised if max is None else apply("minimum", raised, max)

    def astype(self, dtype: Any) -> "Expression":
        """These values as float32, which halves the size of a map, or as float64."""
        if np.dtype(dtype) not in (np.float32, np.float64):
            raise InvalidError(f"A product is float32 or float64, not {np.dtype(dtype)}.")
        return apply(np.dtype(dtype).name, self)

    def assign_attrs(self, **attributes: Any) -> "Expression":
        """The same values, with attributes such as `units` for the Dataset."""
        return Expression("attributes", self, attributes=attributes)

    def at(self, iteration: Any = None, simulation: Any = None) -> "Expression":
        """The same product of another commit, which may be of another simulation on this grid.

        `iteration` is a number, a time or a tag. The default is that of the commit being derived.
        """
        return Expression("at", self, iteration=iteration, simulation=simulation)

    def isel(self, **positions: Any) -> "Expression":
        """A selection by position: for each dimension a number, a slice or a list."""
        return Expression("isel", self, positions=positions)

    def sel(self, method: Literal["nearest"] | None = None, **labels: Any) -> "Expression":
        """A selection by coordinate, as in xarray."""
        return Expression("sel", self, labels=labels, method=method)

    def heights(self) -> "Expression":
        """The height of each of its levels in metres, by column if the grid has such heights."""
        return Expression("heights", self)

    def highest(self) -> "Expression":
        """The height in metres of the highest level at which this condition holds, if any does."""
        return self.heights().where(self).max("z")

    def sum(self, dim: Dimensions = None) -> "Expression":
        """The sum. One over all of y and x is exact. Any other adds in the order of the indices."""
        return self._reduced("sum", _Over(dim))

    def mean(self, dim: Dimensions = None) -> "Expression":
        """The sum, divided by the count."""
        return self._reduced("mean", _Over(dim))

    def min(self, dim: Dimensions = None) -> "Expression":
        """The least value."""
        return self._reduced("min", _Over(dim))

    def max(self, dim: Dimensions = None) -> "Expression":
        """The greatest value."""
        return self._reduced("max", _Over(dim))

    def count(self, dim: Dimensions = None) -> "Expression":
        """The number of values that are not missing."""
        return self._reduced("count", _Over(dim))

    def var(self, dim: Dimensions = None, ddof: int = 0) -> "Expression":
        """The variance: the sum of the squared distances from the mean, over `count - ddof`."""
        degrees = self.count(dim) - ddof
        return (((self - self.mean(dim)) ** 2).sum(dim) / degrees).where(degrees > 0)

    def std(self, dim: Dimensions = None, ddof: int = 0) -> "Expression":
        """The spread, which is the square root of `var`."""
        return apply("sqrt", self.var(dim, ddof))

    def quantile(self, q: float, dim: str) -> "Expression":
        """The quantile `q`, from 0 to 1, along one dimension. It interpolates linearly."""
        if not (isinstance(q, Real) and 0 <= q <= 1 and isinstance(dim, str)):
            raise InvalidError(
                f'A quantile takes a number from 0 to 1 and one dimension, as in (0.9, "member"), '
                f"not ({q!r}, {dim!r})."
            )
        return Expression("quantile", self, q=float(q), dim=dim)

    def median(self, dim: str) -> "Expression":
        """The quantile 0.5."""
        return self.quantile(0.5, dim)

    def histogram(self, edges: Any, by_level: bool = False) -> "Expression":
        """How many values lie in each `bin`, over the whole grid and all members.

        As in NumPy, a bin includes its lower edge, and the last also its upper edge.
        """
        edges = np.asarray(edges, "f8")
        if edges.ndim != 1 or not 2 <= len(edges) <= 257 or not (edges[1:] > edges[:-1]).all():
            raise InvalidError("A histogram needs from 2 to 257 edges, in rising order.")
        return Expression("histogram", self, edges=edges, by_level=by_level)

    def window(self, **radii: int) -> "Groups":
        """The neighbourhood of each cell: as many cells to each side as is given for a dimension.

        It wraps round a periodic axis. Beyond any other edge, the edge's own cell stands in.
        """
        return Groups(self, _Over(radii=_counts("window", radii, 0)))

    def coarsen(self, **factors: int) -> "Groups":
        """Boxes of so many cells along each dimension. Cells that fill no box are left out."""
        return Groups(self, _Over(factors=_counts("coarsen", factors, 1)))

    def _reduced(self, reduction: str, over: "_Over") -> "Expression":
        return Expression("reduce", self, reduction=reduction, **vars(over))


@dataclass(frozen=True)
class _Over:
    """What is reduced: whole dimensions, neighbourhoods or boxes."""

    dim: Dimensions = None
    radii: Mapping[str, int] | None = None
    factors: Mapping[str, int] | None = None


@dataclass(frozen=True, eq=False)
class Groups:
    """The neighbourhoods or boxes of an expression, which a method reduces to one value each."""

    of: Expression
    over: _Over

    def sum(self) -> Expression:
        """The sum, along z, then members, then y, then x."""
        return self.of._reduced("sum", self.over)

    def mean(self) -> Expression:
        """The sum, divided by the count."""
        return self.of._reduced("mean", self.over)

    def min(self) -> Expression:
        """The least value."""
        return self.of._reduced("min", self.over)

    def max(self) -> Expression:
        """The greatest value."""
        return self.of._reduced("max", self.over)

    def count(self) -> Expression:
        """The number of values that are not missing."""
        return self.of._reduced("count", self.over)


def field(name: str) -> Expression:
    """A field of the state, from which products are made, as in `field("dbz").max("z")`."""
    if not isinstance(name, str):
        raise InvalidError(f"A field is given by its name, not as {_brief(name)}.")
    return Expression("field", name=name)


def coordinate(dim: str) -> Expression:
    """The grid's coordinate along one dimension, or the cells' indices if it has none."""
    return Expression("coordinate", dim=dim)


def where(condition: Any, then: Any, otherwise: Any = math.nan) -> Expression:
    """`then` where `condition` is not zero, and `otherwise` where it is. Missing where it is."""
    return apply("where", condition, then, otherwise)


def apply(name: str, *operands: Any) -> Expression:
    """One of `terms.OPERATIONS`, for each element."""
    return Expression("apply", *map(operand, operands), name=name)


def operand(value: Any) -> Expression:
    """An expression, a number or an array as an expression."""
    if isinstance(value, Expression):
        return value
    if isinstance(value, Groups):
        raise InvalidError("Follow `window` or `coarsen` with a reduction, such as `.max()`.")
    if isinstance(value, Real | np.bool_):
        if math.isinf(value):
            raise InvalidError("A product cannot use an infinity. Use a large number, or NaN.")
        return Expression("number", value=float(value))
    if np.asarray(value).dtype.kind not in "biuf":
        raise InvalidError(
            f"A product is made of `stratus.field(...)`, numbers and arrays, not {_brief(value)}."
        )
    return Expression("array", values=value)


def _counts(method: str, given: Mapping[str, Any], least: int) -> dict[str, int]:
    if not given or not all(isinstance(it, Integral) and int(it) >= least for it in given.values()):
        raise InvalidError(
            f"`{method}` takes numbers of cells from {least} up, as in (y=3, x=3), not {given}."
        )
    return {name: int(cells) for name, cells in given.items()}


def _brief(value: Any) -> str:
    return f"<array {value.shape}>" if getattr(value, "ndim", 0) else f"{value!r:.80}"
