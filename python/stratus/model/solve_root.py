"""`solve_root`, as plain Python runs it. Nodes compute it without eigenvectors."""

import numpy as np
from numpy.typing import ArrayLike, NDArray


def solve_root(a: ArrayLike, b: ArrayLike) -> NDArray[np.float64]:
    """Solves `r @ x = b`, where `r` is the symmetric square root of a positive definite `a`.

    Only the lower triangle of `a` is read, and `b` is a vector or a matrix. In a model, this is
    several times as fast as `np.linalg.eigh` if `b` has few columns.
    """
    values, vectors = np.linalg.eigh(np.asarray(a, float))
    if not (values > 0).all():
        raise np.linalg.LinAlgError("the matrix is not positive definite")
    return (vectors / np.sqrt(values)) @ (vectors.T @ b)
