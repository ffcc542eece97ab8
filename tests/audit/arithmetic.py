"""The storm model in NumPy, written from its specification and sharing no code with Stratus."""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass

import numba
import numpy as np

FIELDS = ("u", "v", "w", "dbz")
LIFETIME = 50
QUANTA = 2.0**24

Columns = Mapping[str, np.ndarray]


@dataclass(frozen=True)
class Batch:
    first_iteration: int
    columns: Columns

    def takes_part_in(self, iteration: int) -> bool:
        return self.first_iteration <= iteration < self.first_iteration + LIFETIME


def states(
    initial: Columns, batches: Sequence[Batch], until: int, since: int = 0
) -> Iterator[Columns]:
    """The states of iterations `since` to `until`."""
    state = initial
    yield state
    for iteration in range(since + 1, until + 1):
        live = [batch.columns for batch in batches if batch.takes_part_in(iteration)]
        state = step(state, live)
        yield state


def step(state: Columns, live: Sequence[Columns]) -> Columns:
    if not live:
        # Add even a total of zero, because that turns -0.0 into 0.0.
        return {name: state[name] + np.float32(0) for name in FIELDS}
    obs = {name: np.concatenate([b[name] for b in live]).astype("f8") for name in live[0]}
    u, v, w, dbz = (interpolate(state[name], obs) for name in FIELDS)
    miss = obs["vr"] - ((obs["ex"] * u + obs["ey"] * v) + obs["ez"] * w)
    pulls = (miss * obs["ex"], miss * obs["ey"], miss * obs["ez"], obs["dbz"] - dbz)
    sums = np.zeros((5, *state["u"].shape), "i8")
    scatter(sums, np.stack([obs[axis] for axis in "zyx"], axis=1), np.stack(pulls, axis=1))
    return {name: aggregate(state[name], sums[n], sums[4]) for n, name in enumerate(FIELDS)}


@numba.njit(nogil=True)
def aggregate(old: np.ndarray, pull: np.ndarray, weight: np.ndarray) -> np.ndarray:
    new = np.empty_like(old)
    for cell in np.ndindex(old.shape):
        new[cell] = np.float64(old[cell]) + pull[cell] / QUANTA / (weight[cell] / QUANTA + 32)
    return new


def interpolate(field: np.ndarray, obs: Columns) -> np.ndarray:
    points = [obs[axis] for axis in "zyx"]
    lows = [np.minimum(np.floor(p), n - 2) for p, n in zip(points, field.shape, strict=True)]
    k, j, i = (low.astype(int)[:, None, None, None] for low in lows)
    pair = np.arange(2)
    values = field[k + pair[:, None, None], j + pair[:, None], i + pair].astype("f8")
    for axis in (2, 1, 0):
        fraction = (points[axis] - lows[axis]).reshape(-1, *[1] * axis)
        values = values[..., 0] + fraction * (values[..., 1] - values[..., 0])
    return values


@numba.njit
def taper(m: int, p: float) -> float:
    t = abs(m - p) * 0.4
    s = 1 - t
    return ((s * s) * s) * (1 + 3 * t)


@numba.njit
def around(p: float, n: int) -> range:
    nearest = int(np.floor(p + 0.5))
    return range(max(nearest - 2, 0), min(nearest + 3, n))


@numba.njit(nogil=True)
def scatter(sums: np.ndarray, points: np.ndarray, pulls: np.ndarray) -> None:
    """Adds each observation's four pulls and its weight, in quanta, to its 125 cells."""
    for row in range(len(points)):
        z, y, x = points[row]
        for k in around(z, sums.shape[1]):
            for j in around(y, sums.shape[2]):
                for i in around(x, sums.shape[3]):
                    weight = (taper(k, z) * taper(j, y)) * taper(i, x)
                    for n in range(4):
                        sums[n, k, j, i] += int(np.rint(weight * pulls[row, n] * QUANTA))
                    sums[4, k, j, i] += int(np.rint(weight * QUANTA))
