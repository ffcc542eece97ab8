"""NumPy's functions that make, join and index arrays, and the methods of an array."""

import itertools
import math

import numpy as np

from stratus.model.compiler.arrays import diagonal, index_of
from stratus.model.compiler.library.primitives import is_number, refuse
from stratus.model.compiler.library.reductions import axis_number
from stratus.model.compiler.registry import implements, methods_of


@implements(np.asarray, fold=False)
def asarray(a, dtype=None):
    if isinstance(a, np.ndarray) and (dtype is None or a.dtype == dtype):
        return a
    return np.array(a, dtype)


@implements(np.copy, fold=False)
def copy(a):
    return np.array(a)


@implements(np.full, fold=False)
def full(shape, fill_value, dtype=None):
    made = np.zeros(shape, np.asarray(fill_value).dtype if dtype is None else dtype)
    made[...] = fill_value
    return made


@implements(np.full_like, fold=False)
def full_like(a, fill_value, dtype=None):
    made = np.zeros_like(a, dtype)
    made[...] = fill_value
    return made


@implements(np.ones, fold=False)
def ones(shape, dtype=float):
    return np.full(shape, 1, dtype)


@implements(np.ones_like, fold=False)
def ones_like(a, dtype=None):
    return np.full_like(a, 1, dtype)


@implements(np.eye, np.identity, fold=False)
def eye(n, /, *, dtype=float):
    return np.diag(np.ones(n, dtype))


@implements(np.diag, fold=False)
def diag(v):
    v = np.asarray(v)
    if v.ndim == 2:
        return diagonal(v)
    if v.ndim != 1:
        refuse("`diag` takes a vector or a matrix.")
    made = np.zeros((len(v), len(v)), v.dtype)
    for index in range(len(v)):
        made[index, index] = v[index]
    return made


@implements(np.arange, fold=False)
def arange(start, /, stop=None, step=1, dtype=None):
    if stop is None:
        start, stop = 0, start
    if (
        dtype is not None
        and np.asarray(start + stop + step).dtype.kind == "f" != np.dtype(dtype).kind
    ):
        refuse("make the range of floats first, and then use `.astype(int)`.")
    if np.asarray(start + stop + step).dtype.kind == "f":
        if not math.isfinite(step):
            raise ValueError("the step is not finite")
        start, count = float(start), max(math.ceil((float(stop) - float(start)) / float(step)), 0)
        made, step = np.zeros(count), (start + float(step)) - start
    else:
        start, step = int(start), int(step)
        made = np.zeros(len(range(start, stop, step)), int)
    for index in range(len(made)):
        made[index] = start + index * step if index else start
    return made if dtype is None else made.astype(dtype)


@implements(np.linspace, fold=False)
def linspace(start, stop, num=50, endpoint=True):
    if np.asarray(start + stop).dtype == np.float32:
        refuse("give `linspace` its ends as `float(...)`.")
    start, stop = float(start), float(stop)
    made, parts = np.zeros(num), num - 1 if endpoint else num
    step = (stop - start) / parts if parts > 0 else stop - start
    for index in range(num):
        made[index] = index * step + start
    if endpoint and num > 1:
        made[-1] = stop
    return made


def _axis_first(a, axis):
    return np.transpose(a, tuple([axis] + [other for other in range(a.ndim) if other != axis]))


@implements(np.concatenate, fold=False)
def concatenate(arrays, /, axis=0):
    parts = [np.asarray(part) for part in arrays]
    first, count = parts[0], 0
    axis, zero = axis_number(axis, first.ndim), np.zeros(1, first.dtype)
    for part in parts:
        count += part.shape[axis]
        if part.dtype != first.dtype:
            zero = zero + np.zeros(1, part.dtype)
    made = np.zeros((*first.shape[:axis], count, *first.shape[axis + 1 :]), zero.dtype)
    target, start = _axis_first(made, axis), 0
    for part in parts:
        source = _axis_first(part, axis)
        if source.shape[1:] != target.shape[1:]:
            raise ValueError("the shapes of the arrays do not match")
        target[start : start + len(source)] = source
        start += len(source)
    return made


def _at_least_1d(a):
    return np.array([a]) if is_number(a) else np.asarray(a)


@implements(np.append, fold=False)
def append(arr, values):
    return np.concatenate((_at_least_1d(arr).flatten(), _at_least_1d(values).flatten()))


@implements(np.stack, fold=False)
def stack(arrays, axis=0):
    rows = np.array([np.asarray(part) for part in arrays])
    axis = axis_number(axis, rows.ndim)
    return np.transpose(rows, (*range(1, axis + 1), 0, *range(axis + 1, rows.ndim))).copy()


@implements(np.hstack, fold=False)
def hstack(tup):
    parts = [_at_least_1d(part) for part in tup]
    return np.concatenate(parts, 0 if parts[0].ndim == 1 else 1)


@implements(np.vstack, fold=False)
def vstack(tup):
    parts = [_at_least_1d(part) for part in tup]
    return np.concatenate([part[None] if part.ndim == 1 else part for part in parts])


@implements(np.diff, fold=False)
def diff(a):
    a = np.asarray(a)
    return a[..., 1:] != a[..., :-1] if a.dtype == np.bool_ else a[..., 1:] - a[..., :-1]


@implements(np.flip, fold=False)
def flip(m):
    m = np.asarray(m)
    return m[(slice(None, None, -1),) * m.ndim]


@implements(np.roll, fold=False)
def roll(a, shift):
    a = np.asarray(a)
    flat, made = a.flatten(), np.zeros(a.size, a.dtype)
    for index in range(a.size):
        made[(index + index_of(shift)) % a.size] = flat[index]
    return made.reshape(a.shape)


@implements(np.flatnonzero, fold=False)
def flatnonzero(a):
    flat = np.asarray(a).flatten()
    return np.arange(len(flat))[flat != 0]


@implements(np.nonzero, fold=False)
def nonzero(a):
    a = np.asarray(a)
    flat, indices = np.flatnonzero(a), ()
    for length in a.shape[::-1]:
        flat, indices = flat // max(length, 1), (flat % max(length, 1), *indices)
    return indices


@implements(np.ndindex, fold=False)
def ndindex(*shape):
    lengths = shape[0] if len(shape) == 1 and isinstance(shape[0], tuple) else shape
    return itertools.product(*[range(length) for length in lengths])


@implements(np.shape)
def shape_of(a):
    return np.asarray(a).shape


@implements(np.size)
def size_of(a):
    return np.asarray(a).size


def _is_mask(index):
    return not isinstance(index, tuple) and np.asarray(index).dtype == np.bool_


def _masked(a, mask):
    """The index of each true item of a mask, as a tuple."""
    if mask.shape != a.shape[: mask.ndim]:
        raise IndexError("the mask does not fit the array")
    for index in np.ndindex(mask.shape):
        if mask[index]:
            yield index


def _listed(index):
    """The shape of some arrays of indices, and the arrays with that shape."""
    parts = index if isinstance(index, tuple) else (index,)
    for part in parts:
        if part is None or part is ... or isinstance(part, slice) or _is_mask(part):
            refuse("index an array with integers and slices, or with arrays, but not with both.")
    zeros = np.array(0)
    for part in parts:
        zeros = zeros + np.asarray(part) * 0
    return zeros.shape, tuple([zeros + np.asarray(part) for part in parts])


@methods_of(np.ndarray)
class ArrayMethods:
    all, any, argmax, argmin, argsort = np.all, np.any, np.argmax, np.argmin, np.argsort
    clip, cumprod, cumsum, dot, max, mean = np.clip, np.cumprod, np.cumsum, np.dot, np.max, np.mean
    min, nonzero, prod, ravel, round, std = np.min, np.nonzero, np.prod, np.ravel, np.round, np.std
    searchsorted, sum, trace, var = np.searchsorted, np.sum, np.trace, np.var

    @property
    def size(self):
        return math.prod(self.shape)

    @property
    def T(self):
        return np.transpose(self)

    @property
    def flat(self):
        refuse("`.flat` is not supported. Use `.flatten()`.")

    def __contains__(self, value):
        return np.any(self == value)

    def astype(self, dtype):
        return np.array(self, dtype)

    def copy(self):
        made = np.zeros(self.shape, self.dtype)
        made[...] = self
        return made

    def fill(self, value):
        self[...] = np.array([value], self.dtype)[0]

    def flatten(self):
        return self.copy().reshape(-1)

    def item(self):
        if self.size != 1:
            raise ValueError("the array does not have exactly one item")
        return self[(0,) * self.ndim].item()

    def reshape(self, *shape):
        return np.reshape(self, shape[0] if len(shape) == 1 else shape)

    def sort(self):
        self[...] = np.sort(self)

    def tolist(self):
        return [row.item() if self.ndim == 1 else row.tolist() for row in self]

    def transpose(self, *axes):
        return np.transpose(self, None if not axes else axes[0] if len(axes) == 1 else axes)

    def take_by_array(self, index):
        """`self[index]`, where the index is a mask or has arrays of integers."""
        if _is_mask(index):
            mask, count = np.asarray(index), 0
            made = np.zeros((np.count_nonzero(mask), *self.shape[mask.ndim :]), self.dtype)
            for place in _masked(self, mask):
                made[count] = self[place]
                count += 1  # noqa: SIM113
            return made
        shape, parts = _listed(index)
        made = np.zeros(shape + self.shape[len(parts) :], self.dtype)
        for place in np.ndindex(shape):
            made[place] = self[tuple([part[place] for part in parts])]
        return made

    def put_by_array(self, index, value):
        """`self[index] = value`. The indices and the values are read before anything is written."""
        values, count = self[index], 0
        values[...] = value
        if _is_mask(index):
            for place in _masked(self, np.array(index)):
                self[place] = values[count]
                count += 1
            return
        shape, parts = _listed(index)
        for place in np.ndindex(shape):
            self[tuple([part[place] for part in parts])] = values[place]
