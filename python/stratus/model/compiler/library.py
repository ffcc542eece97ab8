"""Python that Numba compiles into a model: replacements for its own versions, and array tests."""

from typing import Any

import numba
import numpy as np
from numba.extending import overload

compiled = numba.njit(no_cpython_wrapper=True, no_cfunc_wrapper=True)


def _keys(items: Any, key: Any) -> Any:
    raise NotImplementedError


@overload(_keys)
def _typed_keys(items, key):
    if isinstance(key, numba.types.NoneType | numba.types.Omitted):
        return lambda items, key: items
    return lambda items, key: [key(item) for item in items]


@compiled
def stable_sorted(values, key=None, reverse=False):
    """`sorted`, as a merge sort. Numba's is a quicksort, which reorders ties."""
    items = list(values)
    keys, count = _keys(items, key), len(items)
    for each in keys:
        if each != each:
            raise ValueError
    order, merged, width = np.arange(count), np.arange(count), 1
    while width < count:
        for start in range(0, count, 2 * width):
            middle, end = min(start + width, count), min(start + 2 * width, count)
            left, right = start, middle
            for place in range(start, end):
                from_right = left == middle
                if left < middle and right < end:
                    first, second = keys[order[left]], keys[order[right]]
                    from_right = first < second if reverse else second < first
                if from_right:
                    merged[place], right = order[right], right + 1
                else:
                    merged[place], left = order[left], left + 1
        order, merged, width = merged, order, 2 * width
    return [items[index] for index in order]


@compiled
def any_of(values):
    return len([1 for value in values if value]) > 0


@compiled
def all_of(values):
    return len([1 for value in values if not value]) == 0


#: The built-in functions that a model gets in place of Numba's.
BUILTINS = {"all": all_of, "any": any_of, "sorted": stable_sorted}


def integer_power(base, exponent):
    """Wraps round at 64 bits. Numba's goes through a float when the exponent is large."""
    result, factor, left = 1, base + 0, exponent + 0
    while left:
        if left & 1:
            result *= factor
        factor, left = factor * factor, left >> 1
    return result


def numpy_power(base, exponent):
    """NumPy takes a square root if the exponent is the single number 0.5."""
    return np.sqrt(base) if exponent == 0.5 else np.power(base, exponent)


def in_place(operation: Any) -> Any:
    """`target += other` for arrays. Numba's checks neither their shapes nor for an overlap."""

    def update(target, other):
        target[:] = operation(target, other)
        return target

    return update


def mask_fits(array, mask):
    return array.shape[: mask.ndim] == mask.shape


def indices_fit(array, indices):
    return np.all((-len(array) <= indices) & (indices < len(array)))


def all_fit_integers(values):
    return np.all(np.abs(np.asarray(values)) < 2.0**63)


def all_finite(values):
    return np.all(np.isfinite(np.asarray(values)))


def has_order(values):
    return not np.any(np.isnan(np.asarray(values)))
