"""Turns sums, extremes, quantiles and histograms into passes."""

import math
import sys
from collections.abc import Mapping, Sequence
from dataclasses import replace
from typing import Any

import numpy as np
import xarray as xr

from stratus.errors import InvalidError
from stratus.products import terms
from stratus.products.arrays import Array, Axis
from stratus.products.passes import MEMBER, Fold, Pass, Result, Walk, X, Y, Z
from stratus.products.terms import Term

#: Axes are reduced in this order. The first two need nothing from another column.
ORDER = (Z, MEMBER, Y, X)
MAX_RADIUS = 1 << 16
#: A quantile that needs more of the values at one end sorts them all.
MAX_KEPT = 12


def reduced(
    array: Array,
    reduction: str,
    dim: Any,
    radii: Mapping[str, int] | None,
    factors: Mapping[str, int] | None,
) -> Array:
    """A sum, mean, extreme or count over whole dimensions, neighbourhoods or boxes."""
    walks = _walks(array, dim, radii, factors)
    term, size = array.term, math.prod(walk.steps for walk in walks)
    is_there = terms.applied("logical_not", terms.applied("is_missing", term))
    results: list[tuple[Fold, Term]] = []
    if reduction in ("min", "max"):
        worst = terms.LARGEST[term.float_type] * (1 if reduction == "min" else -1)
        fold: Fold = "min" if reduction == "min" else "max"
        results.append((fold, terms.applied("fill", term, terms.number(worst))))
    elif reduction != "count":
        results.append(("sum", terms.applied("fill", term, terms.number(0))))
    if term.may_be_missing:
        results.append(("count" if reduction in ("mean", "count") else "max", is_there))

    whole = {walk.axis for walk in walks if walk.scale == 0}
    across = {slot for slot in (Y, X) if array.axes[slot].name}
    if across and across <= whole and reduction not in ("min", "max"):
        array, found = _total(array, whole, results)
    else:
        array, found = _walk(array, walks, results, keeps_axes=radii is not None)
    count = found.pop() if term.may_be_missing else terms.number(size)
    if reduction == "count":
        count = count if count.dtype == "f8" else terms.applied("float64", count)
        return replace(array, term=count, attributes={})
    if reduction == "mean":
        return replace(array, term=terms.applied("divide", found[0], count))
    if term.may_be_missing:
        found = [terms.applied("where", count, found[0], terms.number(math.nan))]
    return replace(array, term=found[0], attributes={} if reduction == "sum" else array.attributes)


def _walks(
    array: Array, dim: Any, radii: Mapping[str, int] | None, factors: Mapping[str, int] | None
) -> list[Walk]:
    """A walk for each axis that is reduced. That along a whole axis has the scale 0."""
    sizes = radii or factors or dict.fromkeys(_named(array, dim), 0)
    walks = {}
    for name, size in sizes.items():
        axis = array.axes[slot := array.slot(name)]
        if radii and size > MAX_RADIUS:
            raise InvalidError(f"A window reaches at most {MAX_RADIUS} cells, not {size}.")
        if radii:
            walks[slot] = Walk(slot, -size, 1, 2 * size + 1, axis.wraps)
        else:
            walks[slot] = Walk(slot, 0, size, size or axis.length)
    return [walks[slot] for slot in ORDER if slot in walks]


def _named(array: Array, dim: Any) -> Sequence[Any]:
    if dim is None:
        return array.dims
    return dim if isinstance(dim, list | tuple) else [dim]


def _walk(
    array: Array, walks: list[Walk], results: list[tuple[Fold, Term]], keeps_axes: bool
) -> tuple[Array, list[Term]]:
    """One pass for each axis. Returns the array's new dimensions, and the results."""
    folds = [fold for fold, _ in results]
    for walk in walks:
        if not keeps_axes:
            slot, factor = walk.axis, walk.scale
            array = array.coarsened(slot, factor) if factor else array.without_axis(slot)
        if results and walk.steps > 1:
            found = Pass(array.shape, array.anchors, tuple(results), walk).outputs()
            results = list(zip(folds, found, strict=True))
    # A sum is float64 and has no negative zero, even if it is of one value.
    sums = ("sum", "count") if all(walk.steps == 1 for walk in walks) else ()
    zero = terms.number(0)
    return array, [terms.applied("add", it, zero) if fold in sums else it for fold, it in results]


def _total(
    array: Array, whole: set[int], results: list[tuple[Fold, Term]]
) -> tuple[Array, list[Term]]:
    """Exact sums along y, x and any other axes in `whole`."""
    kept = Z not in whole, MEMBER not in whole
    counted: list[tuple[Fold, Term]] = [("sum" if f == "sum" else "count", t) for f, t in results]
    found = (
        Pass(array.shape, array.anchors, tuple(counted), total=kept).outputs() if results else []
    )
    for slot in whole:
        array = array.without_axis(slot)
    return array, found


def quantile(array: Array, q: float, dim: str) -> Array:
    """A quantile along one dimension."""
    slot = array.slot(dim)
    walk, new = Walk(slot, 0, 0, array.axes[slot].length), array.without_axis(slot)
    lows = [(count, math.floor((count - 1) * q)) for count in range(1, walk.steps + 1)]
    kept = max(count - low if q > 0.5 else min(low + 2, count) for count, low in lows)
    if kept <= MAX_KEPT and walk.steps > 1:
        return replace(new, term=_quantile_from_one_end(array.term, new, walk, q, kept))
    [term] = Pass(new.shape, new.anchors, (("quantile", array.term),), walk, q=q).outputs()
    return replace(new, term=term)


def _quantile_from_one_end(term: Term, new: Array, walk: Walk, q: float, kept: int) -> Term:
    """It keeps only the values that it may need, with no sort and so on the fast path."""

    def of(name: str, *operands: Any) -> Term:
        given = (it if isinstance(it, Term) else terms.number(it) for it in operands)
        return terms.applied(name, *given)

    fold: Fold = "highest" if q > 0.5 else "lowest"
    worst = terms.LARGEST[term.float_type] * (-1 if q > 0.5 else 1)
    results: list[tuple[Fold, Term]] = [(fold, of("fill", term, worst))] * kept
    if term.may_be_missing:
        results.append(("count", of("logical_not", of("is_missing", term))))
    found = Pass(new.shape, new.anchors, tuple(results), walk).outputs()
    last = of("subtract", found.pop() if term.may_be_missing else walk.steps, 1)

    def ranked(rank: Term) -> Term:
        position, chosen = of("subtract", last, rank) if q > 0.5 else rank, found[0]
        for number, value in enumerate(found[1:], 1):
            chosen = of("where", of("equal", position, number), value, chosen)
        return chosen

    # This is NumPy's arithmetic.
    low = of("floor", place := of("multiply", last, q))
    a, b, t = (
        ranked(low),
        ranked(of("minimum", of("add", low, 1), last)),
        of("subtract", place, low),
    )
    upwards = of("add", a, of("multiply", gap := of("subtract", b, a), t))
    downwards = of("subtract", b, of("multiply", gap, of("subtract", 1, t)))
    between = of("where", of("less", t, 0.5), upwards, downwards)
    return of("where", of("less", last, 0), math.nan, between) if term.may_be_missing else between


def histogram(array: Array, edges: np.ndarray, by_level: bool) -> Array:
    """Counts over the whole grid. The bins take the place of the members."""
    largest = sys.float_info.max
    bounds = [terms.number(edge) for edge in edges.clip(-largest, largest).tolist()]
    tests = ["is_in_bin"] * (len(edges) - 2) + ["is_in_last_bin"]
    counts: list[tuple[Fold, Term]] = [
        ("count", terms.applied(test, array.term, low, high))
        for test, low, high in zip(tests, bounds, bounds[1:], strict=False)
    ]
    levels = {array.slot("z")} if by_level else set()
    new, (first, *_) = _total(array, {Z, Y, X, MEMBER} - levels, counts)
    source, picks = Result(first.source.of, 0, 8), (*first.picks[:MEMBER], range(len(counts)))
    new = new.with_axis(MEMBER, Axis("bin", len(counts)))
    attributes = {k: v for k, v in array.attributes.items() if k == "units"}
    ends = {"bin": edges[:-1], "bin_end": edges[1:]}
    coordinates = {name: xr.Variable("bin", it, attributes) for name, it in ends.items()}
    term = terms.leaf(source, picks, "f8", False, first.bound)
    return replace(new, term=term, coordinates={**new.coordinates, **coordinates}, attributes={})
