"""Places on the unit sphere."""

import hashlib
import math
from typing import Any

import numpy as np

from stratus import native

#: Degrees are rounded to a multiple of this, which is under 2 µm. Unit vectors then give them back.
QUANTUM_DEGREES = 2.0**-36


def rounded(latitude: Any, longitude: Any) -> np.ndarray:
    """A row of degrees for each place, with longitudes from -180 to under 180."""
    steps = np.rint(np.stack([latitude, longitude], axis=1, dtype="f8") / QUANTUM_DEGREES)
    turn = 360 / QUANTUM_DEGREES
    steps[:, 1] -= turn * np.floor(steps[:, 1] / turn + 0.5)
    # Adding zero turns -0.0 into 0.0.
    return steps * QUANTUM_DEGREES + 0.0


def unit_vectors(degrees: np.ndarray) -> np.ndarray:
    """The vector of each row of `rounded`, with the same bits on every processor."""
    return np.frombuffer(native.unit_vectors(degrees)).reshape(-1, 3)


def degrees_of(vectors: np.ndarray) -> np.ndarray:
    """The inverse of `unit_vectors`. The vectors may have any length."""
    x, y, z = vectors.T
    return rounded(np.degrees(np.arctan2(z, np.hypot(x, y))), np.degrees(np.arctan2(y, x)))


def east_and_north(degrees: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """The unit vectors of those two directions at each place."""
    latitude, longitude = degrees.T
    return (
        unit_vectors(rounded(0 * latitude, longitude + 90)),
        unit_vectors(rounded(latitude + 90, longitude)),
    )


def normalised(vectors: np.ndarray) -> np.ndarray:
    """The vectors with a length of 1. One of no length stays as it is."""
    x, y, z = np.moveaxis(vectors, -1, 0)
    return vectors / np.maximum(np.sqrt(x * x + y * y + z * z), 1e-300)[..., None]


def chord_of(angle: float) -> float:
    """The chord of an arc of the unit sphere."""
    half = np.array([[math.degrees(min(angle, math.pi) / 2), 0.0]])
    return 2 * float(unit_vectors(half)[0, 2])


def digest_of(*arrays: np.ndarray) -> str:
    """A short hash of some arrays' values."""
    digest = hashlib.sha256()
    for array in arrays:
        digest.update(np.ascontiguousarray(array).data)
    return digest.hexdigest()[:16]
