"""NumPy's functions that sort an array, or search a sorted one."""

import numpy as np

from stratus.model.compiler.elementwise import map_items
from stratus.model.compiler.library.builtins import search, sorted_order
from stratus.model.compiler.library.primitives import refuse
from stratus.model.compiler.library.reductions import axis_number, by_rows
from stratus.model.compiler.registry import implements, primitive
from stratus.model.compiler.values import is_constant


def _one_dimensional(a):
    a = np.asarray(a)
    if a.ndim != 1 or a.dtype.names is not None:
        refuse("this needs an array of numbers with one dimension. To sort records, use `sorted`.")
    return a


def _to_sort(a, axis, kind):
    if kind is not None and not isinstance(kind, str):
        refuse("`kind` must be a string, not {}.", kind)
    return np.asarray(a) if axis is not None else np.asarray(a).flatten()


def _check_only_axis(axis):
    if axis is not None:
        axis_number(axis, 1)


@implements(np.argsort, fold=False)
def argsort(a, axis=-1, kind=None, *, stable=None):
    a = _to_sort(a, axis, kind)
    if a.ndim > 1:
        made = np.zeros(a.shape, int)
        return by_rows(lambda row: np.argsort(row, kind=kind, stable=stable), a, axis, made)
    keys = _one_dimensional(a)
    _check_only_axis(axis)
    order = sorted_order(keys)
    for index in range(1, 0 if stable or kind in ("stable", "mergesort") else len(order)):
        if keys[order[index - 1]] == keys[order[index]]:
            raise ValueError('NumPy leaves the order of ties open. Add `kind="stable"`')
    return order


@implements(np.sort, fold=False)
def sort(a, axis=-1, kind=None, *, stable=None):
    a = _to_sort(a, axis, kind)
    if a.ndim > 1:
        return by_rows(np.sort, a, axis, np.zeros_like(a))
    keys = _one_dimensional(a)
    _check_only_axis(axis)
    return keys[sorted_order(keys)]


@implements(np.unique, fold=False)
def unique(a, *, return_counts=False):
    ordered = np.sort(np.asarray(a).flatten())
    is_new = np.ones(len(ordered), bool)
    is_new[1:] = ordered[1:] != ordered[:-1]
    if return_counts:
        return ordered[is_new], np.diff(np.flatnonzero(is_new), append=len(ordered))
    return ordered[is_new]


def _is_ordered_table(flow, values):
    """Whether these are constants that never decrease, so that no check is needed at run time."""
    if not is_constant(values):
        return False
    table = np.asarray(values, float)
    return table.ndim == 1 and bool(np.all(table[:-1] <= table[1:]))


is_ordered_table = primitive(_is_ordered_table)


def _increasing(values):
    """An array that can be searched. NumPy's answer for any other has no meaning."""
    edges = _one_dimensional(values)
    for index in range(1, 0 if is_ordered_table(values) else len(edges)):
        if edges[index] == edges[index] and not edges[index - 1] <= edges[index]:
            raise ValueError("the values that are searched must increase. Reverse them with [::-1]")
    return edges


def _search(edges, value, side):
    value = np.array(value)

    def is_less(a, b):
        """NumPy sorts a NaN last."""
        return a < b or (b != b and a == a)

    if side == "left":
        return np.int64(search(len(edges), lambda index: is_less(edges[index], value)))
    return np.int64(search(len(edges), lambda index: not is_less(value, edges[index])))


@implements(np.searchsorted)
def searchsorted(a, v, side="left"):
    if side not in ("left", "right"):
        raise ValueError('`side` must be "left" or "right"')
    edges = _increasing(a)
    return map_items(lambda value: _search(edges, value, side), v)


@implements(np.digitize)
def digitize(x, bins, right=False):
    edges = _one_dimensional(bins)
    side = "left" if right else "right"
    if not all(edges[index - 1] <= edges[index] for index in range(1, len(edges))):
        return len(edges) - np.searchsorted(edges[::-1], x, side)
    return map_items(lambda value: _search(edges, value, side), x)


def _interpolate(x, xp, fp, left, right):
    if len(xp) == 1:
        # NumPy takes a NaN for the one point.
        x = np.float64(x)
        return np.float64(left if x < xp[0] else right if x > xp[0] else fp[0])
    x, after = np.float64(x), _search(xp, x, "right")
    if x != x:
        return x
    if after == 0 or x > xp[-1]:
        return np.float64(left if after == 0 else right)
    x0, y0 = np.float64(xp[after - 1]), np.float64(fp[after - 1])
    if after == len(xp) or x == x0:
        return y0
    x1, y1 = np.float64(xp[after]), np.float64(fp[after])
    slope = (y1 - y0) / (x1 - x0)
    y = slope * (x - x0) + y0
    if y != y:
        y = slope * (x - x1) + y1
    return y0 if y != y and y0 == y1 else y


@implements(np.interp)
def interp(x, xp, fp, left=None, right=None, period=None):
    if period is not None:
        return _periodic(x, _one_dimensional(xp), _one_dimensional(fp), abs(period))
    xp, fp = _increasing(xp), _one_dimensional(fp)
    if len(xp) != len(fp) or len(xp) == 0:
        raise ValueError("`xp` and `fp` must have the same length, and must not be empty")
    left, right = fp[0] if left is None else left, fp[-1] if right is None else right
    return map_items(lambda value: _interpolate(value, xp, fp, left, right), x)


def _periodic(x, xp, fp, period):
    if period == 0 or len(xp) != len(fp):
        raise ValueError("the period must not be 0, and `xp` and `fp` must have the same length")
    xp = xp.astype(float) % period
    # NumPy's sort is stable only for a few items, so the order of ties is known only for those.
    order = np.argsort(xp, stable=len(xp) <= 16)
    xp, fp = xp[order], fp[order]
    xp = np.concatenate((xp[-1:] - period, xp, xp[:1] + period))
    return np.interp(np.asarray(x, float) % period, xp, np.concatenate((fp[-1:], fp, fp[:1])))
