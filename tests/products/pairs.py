"""Random products, each beside its value in NumPy. The two share no code.

Only operations that IEEE 754 rounds exactly are drawn, and sums add in the documented order. So the
two must have the same bits.
"""

import math
import warnings
from dataclasses import dataclass

import numpy as np
import xarray as xr

import stratus
from stratus.products import Expression, where

ORDER = ("z", "member", "y", "x")
MEMBERS = 5
STATE = {"dbz": ("f4?", MEMBERS), "u": ("f4", MEMBERS), "t": "f8?", "w": "f4", "n": "i4"}


def keeping(state):
    """A model that leaves these fields as they are."""
    model = stratus.Model(state=state, cross_check=False)

    @model.aggregate
    def keep(cell, total):
        pass

    return model


def random_state(rng, shape):
    """Values for `STATE`, with ties, gaps and some columns that are wholly missing."""
    dbz = rng.normal(20, 15, (*shape, MEMBERS)).round(1).astype("f4")
    dbz[rng.random(dbz.shape) < 0.2] = np.nan
    dbz[:, : shape[1] // 3, : shape[2] // 3] = np.nan
    t = np.where(rng.random(shape) < 0.1, np.nan, rng.normal(0, 3, shape))
    u, w = (rng.normal(0, 5, it).astype("f4") for it in (dbz.shape, shape))
    return {"dbz": dbz, "u": u, "t": t, "w": w, "n": rng.integers(-3, 4, shape, "i4")}


@dataclass
class Pair:
    product: Expression
    values: xr.Variable
    #: The dimensions that still wrap round.
    periodic: frozenset


def finite(values):
    return values.where(np.isfinite(values))


def along(values, dim, function):
    """`function` of an array whose first axis is `dim`. It may drop that axis."""
    moved = values.transpose(dim, ...)
    found = np.asarray(function(moved.values))
    return xr.Variable(moved.dims[moved.ndim - found.ndim :], found)


def fold(stack, name):
    """Combines the first axis in order. Missing values have been replaced for a sum."""
    if name == "sum":
        return np.cumsum(stack, axis=0)[-1] + 0.0
    return (np.fmax if name == "max" else np.fmin).reduce(stack, axis=0)


def reduced(values, name, combine):
    """A reduction by the rule for missing values. `combine` applies a sum, max or min."""
    if name in ("max", "min"):
        return combine(values, name)
    count = combine(values.notnull().astype("f8"), "sum")
    total = combine(values.fillna(0), "sum").where(count > 0)
    return {"count": count, "sum": finite(total), "mean": finite(total / count)}[name]


def whole(dims):
    def combine(values, name):
        across = {"y", "x"} & {*values.dims}
        if name == "sum" and across and across <= {*dims}:
            rest = [it for it in values.dims if it not in dims]
            moved = values.transpose(*rest, *dims).values
            rows = moved.reshape(*moved.shape[: len(rest)], -1)
            return xr.Variable(rest, np.apply_along_axis(math.fsum, -1, rows) + 0.0)
        for dim in (it for it in ORDER if it in dims):
            values = along(values, dim, lambda it: fold(it, name))
        return values

    return combine


def grouped(members_of):
    """`members_of[dim]` has, for each new index, the old indices that it combines."""

    def combine(values, name):
        for dim in (it for it in ORDER if it in members_of):
            values = along(values, dim, lambda it, dim=dim: fold(it[members_of[dim].T], name))
        return values

    return combine


class Generator:
    def __init__(self, rng, state, periodic):
        self.rng, self.state, self.periodic = rng, state, frozenset(periodic)

    def pick(self, options):
        return options[self.rng.integers(len(options))]

    def some(self, dims):
        return [it for it in dims if self.rng.random() < 0.5] or [self.pick(dims)]

    def pair(self, steps):
        pair = self.pointwise(self.field())
        for _ in range(steps):
            changes = [self.pointwise, self.select, self.reduce, self.window, self.window]
            changes += [self.coarsen, self.quantile, self.anomaly]
            with np.errstate(all="ignore"), warnings.catch_warnings():
                warnings.simplefilter("ignore", RuntimeWarning)
                pair = self.pick(changes)(pair) if pair.values.dims else pair
        return pair

    def field(self):
        name = self.pick(list(STATE))
        values = self.state[name].astype("f8")
        variable = xr.Variable(("z", "y", "x", "member")[: values.ndim], values)
        return Pair(stratus.field(name), variable, self.periodic)

    def partner(self, pair):
        """Something that can be combined with `pair`: a field, an array or a number."""
        other = self.field()
        if all(pair.values.sizes.get(dim) == n for dim, n in other.values.sizes.items()):
            return other.product, other.values
        if self.rng.random() < 0.5:
            dims = [it for it in pair.values.dims if self.rng.random() < 0.7]
            given = xr.Variable(dims, self.rng.normal(size=[pair.values.sizes[it] for it in dims]))
            return xr.DataArray(given), given
        number = float(self.pick([0, 1, -2.5, 20, 0.1]))
        return number, xr.Variable((), number)

    def pointwise(self, pair):
        (p, a), (q, b) = (pair.product, pair.values), self.partner(pair)
        known = a.notnull() & b.notnull()
        with np.errstate(all="ignore"):
            product, values = self.pick(
                [
                    lambda: (p + q, a + b),
                    lambda: (p - q, a - b),
                    lambda: (p * q, a * b),
                    lambda: (p / q, a / b),
                    lambda: (np.sqrt(p), np.sqrt(a)),
                    lambda: (abs(-p) ** 2, a * a),
                    lambda: (np.maximum(p, q), np.maximum(a, b)),
                    lambda: (p > q, (a > b).where(known)),
                    lambda: ((p <= q) | ~(p != 1), ((a <= b) | (a == 1)).where(known)),
                    lambda: (p.fillna(q), a.fillna(b)),
                    lambda: (p.where(p > q), a.where(a > b)),
                    lambda: (where(p > 0, q, p), xr.where(a > 0, b, a)),
                    lambda: (p.astype("f4"), a.astype("f4")),
                    lambda: (p, a),
                ]
            )()
        return Pair(product, finite(values.astype("f8")), pair.periodic)

    def select(self, pair):
        dim = self.pick(pair.values.dims)
        length = pair.values.sizes[dim]
        first = int(self.rng.integers(length // 3 + 1))
        options = [
            first,
            -1,
            slice(first, None, self.pick([1, 1, 2, 3])),
            slice(None, length - first),
        ]
        if dim in ("z", "member"):
            options += [self.rng.integers(length, size=3).tolist(), slice(None, None, -1)]
        index = self.pick(options)
        is_whole = isinstance(index, slice) and range(length)[index] == range(length)
        periodic = pair.periodic if is_whole else pair.periodic - {dim}
        return Pair(pair.product.isel(**{dim: index}), pair.values.isel({dim: index}), periodic)

    def reduction(self):
        return self.pick(["sum", "mean", "max", "min", "count"])

    def reduce(self, pair):
        dims, name = self.some(pair.values.dims), self.reduction()
        values = reduced(pair.values, name, whole(dims))
        return Pair(getattr(pair.product, name)(dims), values, pair.periodic)

    def anomaly(self, pair):
        mean = self.reduce(pair)
        return Pair(pair.product - mean.product, finite(pair.values - mean.values), pair.periodic)

    def window(self, pair):
        radii = {dim: int(self.pick([0, 1, 2, 5, 13])) for dim in self.some(pair.values.dims)}
        name, members = self.reduction(), {}
        for dim, radius in radii.items():
            length = pair.values.sizes[dim]
            near = np.arange(length)[:, None] + np.arange(-radius, radius + 1)
            members[dim] = near % length if dim in pair.periodic else near.clip(0, length - 1)
        values = reduced(pair.values, name, grouped(members))
        return Pair(getattr(pair.product.window(**radii), name)(), values, pair.periodic)

    def coarsen(self, pair):
        sizes = pair.values.sizes
        factors = {dim: min(self.pick([1, 2, 3]), sizes[dim]) for dim in self.some(list(sizes))}
        members = {dim: np.arange(sizes[dim] // n * n).reshape(-1, n) for dim, n in factors.items()}
        name, cut = self.reduction(), {dim for dim, n in factors.items() if sizes[dim] % n}
        values = reduced(pair.values, name, grouped(members))
        return Pair(getattr(pair.product.coarsen(**factors), name)(), values, pair.periodic - cut)

    def quantile(self, pair):
        dim, q = self.pick(pair.values.dims), self.pick([0, 0.25, 0.5, 0.9, 1])
        values = along(pair.values, dim, lambda it: np.nanquantile(it, q, axis=0))
        return Pair(pair.product.quantile(q, dim), values, pair.periodic)


def assert_equal(found, pair):
    assert {*found.dims} == {*pair.values.dims}, pair.product
    wanted = pair.values.transpose(*found.dims).values
    np.testing.assert_array_equal(found.values, wanted, err_msg=repr(pair.product))
