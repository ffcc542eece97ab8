"""NumPy's functions that make, join and index arrays, and the methods of an array."""

import functools
import itertools
import math

import numpy as np

from stratus.model.compiler.arrays import (
    diagonal,
    index_of,
    joined_like,
    may_be_boolean,
    note_write,
    require_known_dtype,
    typed_like,
)
from stratus.model.compiler.library.maths import clipped
from stratus.model.compiler.library.primitives import (
    ABSENT,
    is_known,
    is_number,
    refuse,
    require_sequence,
)
from stratus.model.compiler.library.reductions import axes_numbers, axis_number
from stratus.model.compiler.registry import implements, methods_of, primitive
from stratus.model.compiler.values import Choice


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
    return np.full(shape, 1, np.dtype(dtype))


@implements(np.ones_like, fold=False)
def ones_like(a, dtype=None):
    return np.full_like(a, 1, dtype)


@implements(np.identity, fold=False)
def identity(n, dtype=float):
    return np.diag(np.ones(n, dtype))


@implements(np.eye, fold=False)
def eye(N, M=None, k=0, dtype=float):
    if M is None and is_known(k) and k == 0:
        return np.identity(N, dtype)
    made = np.zeros((N, N if M is None else M), dtype)
    for row in range(max(-k, 0), min(N, made.shape[1] - k)):
        made[row, row + k] = 1
    return made


@implements(np.diag, fold=False)
def diag(v, k=0):
    v, up, down = np.asarray(v), max(index_of(k), 0), max(-index_of(k), 0)
    if v.ndim == 2:
        return diagonal(v if is_known(k) and k == 0 else v[down:, up:])
    if v.ndim != 1:
        refuse("`diag` takes a vector or a matrix.")
    made = np.zeros((len(v) + up + down, len(v) + up + down), v.dtype)
    for index in range(len(v)):
        made[index + down, index + up] = v[index]
    return typed_like(made, v)


@implements(np.arange, fold=False)
def arange(start, /, stop=None, step=1, dtype=None):
    # Two calls, since a float `stop` on another path must not make this range one of floats.
    if stop is None:
        return _range(0, start, step, dtype)
    return _range(start, stop, step, dtype)


def _range(start, stop, step, dtype):
    """NumPy finds the count and the second item in the types of the arguments, where they may wrap
    round. It finds the other items from the first two, in the type of the result."""
    _check_dtype_of_range(start, stop, step, dtype)
    wide = float if np.asarray(start + stop + step).dtype.kind == "f" else int
    if not math.isfinite(step):
        raise ValueError("the step is not finite")
    if _is_wide(start) and _is_wide(stop) and _is_wide(step):
        start, stop, step = wide(start), wide(stop), wide(step)
    count = _count_of_range(stop - start, step)
    kind = wide if dtype is None else np.dtype(dtype).type
    if count > 2 and kind is np.bool_:
        raise TypeError("a range of booleans has at most two items")
    made = np.zeros(count, kind)
    for index in range(count):
        if index < 2:
            made[index] = start + step if index else start
        elif kind is not np.bool_:
            made[index] = made[0] + kind(np.int64(index)) * (made[1] - made[0])
    return made


def _is_wide(number):
    return np.asarray(number).dtype.itemsize == 8


def _count_of_range(span, step):
    ratio = span / step
    has_underflowed = ratio == 0 and span != 0 and (span > 0) == (step > 0)
    return 1 if has_underflowed else max(math.ceil(ratio), 0)


def _check_dtype_of_range(start, stop, step, dtype):
    if (
        dtype is not None
        and np.asarray(start + stop + step).dtype.kind == "f" != np.dtype(dtype).kind
    ):
        refuse("make the range of floats first, and then use `.astype(int)`.")


@implements(np.linspace, fold=False)
def linspace(start, stop, num=50, endpoint=True):
    if np.asarray(start + stop).dtype == np.float32:
        refuse("give `linspace` its ends as `float(...)`.")
    start, stop = float(start), float(stop)
    made, parts = np.zeros(index_of(num)), num - 1 if endpoint else num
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
    require_sequence(arrays)
    if axis is None:
        return np.concatenate([_flattened(part) for part in arrays])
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
        if made.dtype != np.float64:
            require_known_dtype(part)
        if source.shape[1:] != target.shape[1:]:
            raise ValueError("the shapes of the arrays do not match")
        target[start : start + len(source)] = source
        start += len(source)
    return joined_like(made, parts)


def _at_least_1d(a):
    return np.array([a]) if is_number(a) else np.asarray(a)


def _flattened(a):
    return _at_least_1d(a).flatten()


@implements(np.append, fold=False)
def append(arr, values, axis=None):
    if axis is not None:
        return np.concatenate((arr, values), axis)
    return np.concatenate((_flattened(arr), _flattened(values)))


@implements(np.stack, fold=False)
def stack(arrays, axis=0):
    require_sequence(arrays)
    parts = [np.asarray(part) for part in arrays]
    if len(parts) == 0:
        raise ValueError("there are no arrays to stack")
    rows = np.array(parts)
    axis = axis_number(axis, rows.ndim)
    made = np.transpose(rows, (*range(1, axis + 1), 0, *range(axis + 1, rows.ndim))).copy()
    return joined_like(made, parts)


@implements(np.hstack, fold=False)
def hstack(tup):
    require_sequence(tup)
    parts = [_at_least_1d(part) for part in tup]
    return np.concatenate(parts, 0 if parts[0].ndim == 1 else 1)


@implements(np.vstack, fold=False)
def vstack(tup):
    require_sequence(tup)
    parts = [_at_least_1d(part) for part in tup]
    return np.concatenate([part[None] if part.ndim == 1 else part for part in parts])


@implements(np.diff, fold=False)
def diff(a, n=1, axis=-1, prepend=ABSENT, append=ABSENT):
    if n == 0:
        return a
    a = np.asarray(a)
    axis = axis_number(axis, a.ndim)
    if n < 0:
        raise ValueError("the order of a difference cannot be negative")
    if prepend is not ABSENT:
        a = np.concatenate((_as_layer(prepend, a, axis), a), axis)
    if append is not ABSENT:
        a = np.concatenate((a, _as_layer(append, a, axis)), axis)
    for _ in range(n):
        later, earlier = a[_at(axis, slice(1, None))], a[_at(axis, slice(None, -1))]
        a = later != earlier if a.dtype == np.bool_ else later - earlier
    return a


def _at(axis, part):
    """The index that takes a slice along one axis."""
    return (slice(None),) * axis + (part,)


def _as_layer(values, a, axis):
    return (
        np.full((*a.shape[:axis], 1, *a.shape[axis + 1 :]), values) if is_number(values) else values
    )


@implements(np.flip, fold=False)
def flip(m, axis=None):
    m = np.asarray(m)
    if axis is None:
        return m[(slice(None, None, -1),) * m.ndim]
    for along in axes_numbers(axis, m.ndim):
        m = m[_at(along, slice(None, None, -1))]
    return m


@implements(np.roll, fold=False)
def roll(a, shift, axis=None):
    a = np.asarray(a)
    if axis is not None:
        axes = axis if isinstance(axis, (tuple, list)) else (axis,)
        shifts = (shift,) * len(axes) if is_number(shift) else shift
        for along, count in zip(axes, shifts, strict=True):
            a = _rolled(a, index_of(count), axis_number(along, a.ndim))
        return a
    flat, made = a.flatten(), np.zeros(a.size, a.dtype)
    for index in range(a.size):
        made[(index + index_of(shift)) % a.size] = flat[index]
    return typed_like(made.reshape(a.shape), a)


def _rolled(a, shift, axis):
    made, length = np.zeros_like(a), a.shape[axis]
    cut = shift % max(length, 1)
    made[_at(axis, slice(cut, None))] = a[_at(axis, slice(length - cut))]
    made[_at(axis, slice(cut))] = a[_at(axis, slice(length - cut, None))]
    return made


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
    if isinstance(index, tuple):
        return False
    index = np.asarray(index)
    if not is_number(index) and may_be_boolean(index):
        refuse("this index is a mask on some paths. Give `np.array` a `dtype`.")
    return index.dtype == np.bool_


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


def _check_index(length, part):
    if is_number(part):
        if not -length <= index_of(part) < length:
            raise IndexError("an index is out of range")
    elif np.asarray(part).dtype.kind == "f" and (isinstance(part, np.ndarray) or len(part)):
        raise IndexError("an array of indices must hold integers")
    else:
        require_known_dtype(part)


@primitive
def _check_indices(flow, a, index):
    """NumPy makes these checks even if the indices select nothing."""
    parts = index if isinstance(index, tuple) else (index,)
    if len(parts) > a.ndim:
        flow.refuse(f"this array has {a.ndim} dimensions, and is given more indices.")
    for part, length in zip(parts, a.shape, strict=False):
        check = functools.partial(flow.invoke, _check_index, length)
        if isinstance(part, Choice):
            flow.cases(part, check)
        else:
            check(part)


@methods_of(np.ndarray)
class ArrayMethods:
    all, any, argmax, argmin, argsort = np.all, np.any, np.argmax, np.argmin, np.argsort
    cumprod, cumsum, dot, max, mean = np.cumprod, np.cumsum, np.dot, np.max, np.mean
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
        return np.array(self, np.dtype(dtype))

    def clip(self, min=None, max=None):
        return clipped(self, min, max)

    def copy(self):
        made = np.zeros(self.shape, self.dtype)
        made[...] = self
        return typed_like(made, self)

    def fill(self, value):
        if not is_number(value):
            refuse("`fill` takes a number, not {}.", value)
        note_write(self)
        self[...] = np.array([value], self.dtype)[0]

    def flatten(self):
        return self.copy().reshape(-1)

    def item(self):
        if self.size != 1:
            raise ValueError("the array does not have exactly one item")
        return self[(0,) * self.ndim].item()

    def reshape(self, *shape):
        return np.reshape(self, shape[0] if len(shape) == 1 else shape)

    def sort(self, axis=-1, kind=None):
        note_write(self)
        self[...] = np.sort(self, axis_number(axis, self.ndim))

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
            return typed_like(made, self)
        shape, parts = _listed(index)
        made = np.zeros(shape + self.shape[len(parts) :], self.dtype)
        for place in np.ndindex(shape):
            made[place] = self[tuple([part[place] for part in parts])]
        _check_indices(self, index)
        return typed_like(made, self)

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
