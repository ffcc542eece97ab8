"""Products, norms and decompositions of small matrices. Every sum adds from left to right.

All but the smallest are computed by the host, in `crates/kernel/src/wasm/linear_algebra/mod.rs`.
"""

import math
from typing import Any, NamedTuple

import numpy as np

from stratus.model.compiler import advice, arrays
from stratus.model.compiler.abi import MAX_ROWS, NO_SOLUTION, TOO_LARGE, Matrices
from stratus.model.compiler.errors import UserCodeError
from stratus.model.compiler.ir import I32, I64
from stratus.model.compiler.library.primitives import is_known, is_number, refuse
from stratus.model.compiler.library.reductions import along, items_of
from stratus.model.compiler.registry import implements, primitive
from stratus.model.solve_root import solve_root

#: A product of at most this many multiplications is faster in the module, and has a formula.
MAX_INLINE_PRODUCTS = 64


class EighResult(NamedTuple):
    eigenvalues: Any
    eigenvectors: Any


@primitive
def _by_host(flow, operation, out, a, b):
    """Fills `out` from two matrices. Returns false if there is no solution."""

    def packed(matrix):
        if matrix.dtype != np.float64:
            return arrays.array(flow, matrix, float).pointer
        is_packed = arrays.is_contiguous(flow, matrix)
        return flow.choose(
            is_packed, lambda: matrix.pointer, lambda: arrays.array(flow, matrix).pointer
        )

    a, b = arrays.as_array(flow, a), arrays.as_array(flow, b)
    rows, most = a.shape[0], MAX_ROWS.get(operation)
    if most and isinstance(rows, int) and rows > most:
        raise UserCodeError(f"a matrix of {rows:,} rows is too large. It may have {most:,} here.")
    flow.note_obstacle(advice.NO_MATRICES)
    flow.uses_eigh |= operation == Matrices.EIGH
    first = packed(a)
    shape = a.shape[::-1] if operation == Matrices.MULTIPLY_TRANSPOSED else a.shape
    lengths = [flow.value(length, I64).to(I32) for length in (*shape, b.shape[1])]
    arguments = [out.pointer, flow.value(operation, I32), first, first if b is a else packed(b)]
    status = flow.call("linear_algebra", *arguments, *lengths, result=I32, op="write").to(I64)
    limits = (
        "A decomposition takes 512 rows, `solve_root` 1,024, and a product 2**30 multiplications"
    )
    flow.require(~status.equals(TOO_LARGE), f"ValueError: the matrices are too large. {limits}")
    return ~status.equals(NO_SOLUTION)


@primitive
def _is_packed(flow, matrix):
    return flow.choose(
        arrays.is_contiguous(flow, arrays.as_array(flow, matrix)), lambda: True, lambda: False
    )


def _inner(a, b):
    if len(a) != len(b):
        raise ValueError("the shapes of the arrays do not match")
    total = a.dtype.type(0) * b.dtype.type(0)
    if total.dtype == np.float32:
        refuse("NumPy adds float32 in its own order. Convert the array with `.astype(float)`.")
    for index in range(len(a)):
        total += a[index] * b[index]
    return total


@implements(np.matmul)
def matmul(a, b, /, out=None):
    a, b = np.asarray(a), np.asarray(b)
    if not (1 <= a.ndim <= 2 and 1 <= b.ndim <= 2):
        refuse("a product takes vectors and matrices.")
    if a.shape[-1] != b.shape[0]:
        raise ValueError("the shapes of the arrays do not match")
    if out is not None:
        return _product_into(a, b, out)
    if a.ndim == b.ndim == 1:
        return _inner(a, b)
    made = np.zeros(a.shape[:-1] + b.shape[1:], (a.dtype.type(0) * b.dtype.type(0)).dtype)
    rows, columns = a if a.ndim == 2 else a[None], b if b.ndim == 2 else b[:, None]
    products = rows.shape[0] * rows.shape[1] * columns.shape[1]
    if made.dtype == np.float64 and not (is_known(products) and products <= MAX_INLINE_PRODUCTS):
        if _is_packed(rows):
            _by_host(Matrices.MULTIPLY, made, rows, columns)
        else:
            _by_host(Matrices.MULTIPLY_TRANSPOSED, made, rows.T, columns)
        return made
    for index in range(len(made)):
        made[index] = matmul(a[index], b) if a.ndim == 2 else _inner(a, b[:, index])
    return made


def _product_into(a, b, out):
    """It makes no array, so a loop over large matrices does not use up the arena."""
    if not (a.ndim == b.ndim == out.ndim == 2 and a.dtype == b.dtype == out.dtype == np.float64):
        refuse("a product with `out` takes three matrices of float64.")
    if out.shape[0] != a.shape[0] or out.shape[1] != b.shape[1] or not _is_packed(out):
        raise ValueError("`out` must be a whole array with the product's shape")
    # The compiler sees this assignment, so it refuses a table and knows that `out` changes.
    if out.size:
        out[0, 0] = out[0, 0]
    if _is_packed(a):
        _by_host(Matrices.MULTIPLY, out, a, b)
    else:
        _by_host(Matrices.MULTIPLY_TRANSPOSED, out, a.T, b)
    return out


def _check_dtype_is_known(a, b):
    """NumPy gives an empty list the dtype of `a`, and the compiler gives it that of its items."""
    if isinstance(b, (list, tuple, range)):
        a = np.asarray(a)
        if a.ndim != 1 and a.dtype != np.float64 and np.size(b) == 0:
            raise ValueError("the type of a product with an empty list is not known. Use an array")


@implements(np.dot)
def dot(a, b):
    _check_dtype_is_known(a, b)
    if is_number(a) or is_number(b):
        return np.array(a) * np.array(b)
    return matmul(a, b)


@implements(np.inner)
def inner(a, b, /):
    _check_dtype_is_known(a, b)
    return np.dot(a, b if is_number(a) or is_number(b) else np.transpose(b))


@implements(np.outer, fold=False)
def outer(a, b):
    return np.asarray(a).flatten()[:, None] * np.asarray(b).flatten()


@implements(np.cross, fold=False)
def cross(a, b):
    (ax, ay, az), (bx, by, bz) = np.asarray(a), np.asarray(b)
    if not is_number(ax * bx):
        refuse("`cross` takes two vectors of three numbers.")
    return np.array([ay * bz - az * by, az * bx - ax * bz, ax * by - ay * bx])


@implements(np.linalg.norm)
def norm(x, ord=None, axis=None):
    if ord is None and axis is None:
        return _length(x)
    x = np.asarray(x)
    if x.dtype == np.float32:
        refuse("NumPy adds float32 in its own order. Convert the array with `.astype(float)`.")
    if axis is None and x.ndim > 2:
        refuse("a norm with an `ord` takes a vector or a matrix.")
    if isinstance(axis, tuple) and len(axis) > 1:
        if ord is not None and ord != "fro":
            refuse("a norm along two axes takes no `ord` here.")
        return np.sqrt(np.sum(np.square(x.astype(float)), axis))
    if axis is None and x.ndim == 2:
        return _matrix_norm(np.abs(x.astype(float)), ord)
    return along(lambda vector: _vector_norm(np.abs(vector.astype(float)), ord), x, axis)


def _vector_norm(sizes, ord):
    if ord is None or ord == 2:
        return _length(sizes)
    if ord == math.inf or ord == -math.inf:
        return np.max(sizes, initial=0.0) if ord > 0 else np.min(sizes)
    if ord == 0 or ord == 1:
        return np.sum(sizes) if ord else np.float64(np.count_nonzero(sizes))
    return np.sum(sizes ** float(ord)) ** (1 / ord)


def _matrix_norm(sizes, ord):
    if not is_known(ord) or ord not in ("fro", 1, -1, math.inf, -math.inf):
        refuse('the `ord` of a matrix norm must be "fro", 1, -1, inf or -inf here.')
    if ord == "fro":
        return _length(sizes)
    sums = np.sum(sizes, 0 if abs(ord) == 1 else 1)
    return np.max(sums) if ord > 0 else np.min(sums)


def _length(x):
    x, total = np.asarray(x), np.float64(0)
    if x.dtype == np.float32:
        refuse("NumPy adds float32 in its own order. Convert the array with `.astype(float)`.")
    for item in items_of(x):
        total += np.float64(item) * np.float64(item)
    return np.sqrt(total)


def _square(a):
    a = np.asarray(a)
    if a.ndim != 2:
        refuse("it takes one matrix here, not a vector or a stack of matrices.")
    if a.dtype == np.float32:
        refuse("NumPy would compute in float32. Convert the array with `.astype(float)`.")
    if a.shape[0] != a.shape[1]:
        raise np.linalg.LinAlgError("the matrix must be square")
    return a


@implements(np.linalg.solve, fold=False)
def solve(a, b):
    made, is_solved = _solved(Matrices.SOLVE, a, b)
    if not is_solved:
        raise np.linalg.LinAlgError("the matrix is singular")
    return made


@implements(solve_root, fold=False)
def _solve_root(a, b):
    made, is_solved = _solved(Matrices.SOLVE_ROOT, a, b)
    if not is_solved:
        raise np.linalg.LinAlgError("the matrix is not positive definite")
    return made


def _solved(operation, a, b):
    a, b = _square(a), np.asarray(b)
    if b.ndim not in (1, 2):
        refuse("`solve` takes a vector or a matrix of right-hand sides.")
    if len(b) != len(a):
        raise ValueError("the shapes of the arrays do not match")
    made = np.zeros(b.shape)
    return made, _by_host(operation, made, a, b if b.ndim == 2 else b[:, None])


@implements(np.linalg.inv, fold=False)
def inv(a):
    return solve(a, np.eye(len(_square(a))))


@implements(np.linalg.cholesky, fold=False)
def cholesky(a, /, *, upper=False):
    a = _square(a).T if upper else _square(a)
    made = np.zeros(a.shape)
    if not _by_host(Matrices.CHOLESKY, made, a, a):
        raise np.linalg.LinAlgError("the matrix is not positive definite")
    return made.T.copy() if upper else made


@implements(np.linalg.eigh, fold=False)
def eigh(a, UPLO="L"):
    if UPLO not in ("L", "U"):
        raise ValueError("UPLO must be 'L' or 'U'")
    a = _square(a).T if UPLO == "U" else _square(a)
    made = np.zeros((len(a) + 1, len(a)))
    if not _by_host(Matrices.EIGH, made, a, a):
        raise np.linalg.LinAlgError("the matrix is not finite")
    return EighResult(made[-1], made[:-1])


@implements(np.linalg.eigvalsh, fold=False)
def eigvalsh(a, UPLO="L"):
    return eigh(a, UPLO).eigenvalues


@implements(np.polyval)
def polyval(p, x):
    x = np.asarray(x)
    value = x.dtype.type(0) if is_number(x) else np.zeros_like(x)
    for coefficient in np.asarray(p):
        value = value * x + coefficient
    return value
