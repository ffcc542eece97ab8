"""The storm model in NumPy, written from its specification and sharing no code with Stratus."""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass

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
        # Adding a total of zero still turns -0.0 into 0.0.
        return {name: state[name] + np.float32(0) for name in FIELDS}
    obs = {name: np.concatenate([b[name] for b in live]).astype("f8") for name in live[0]}
    shape, size = state["u"].shape, state["u"].size
    u, v, w, dbz = (interpolate(state[name], obs) for name in FIELDS)
    miss = obs["vr"] - ((obs["ex"] * u + obs["ey"] * v) + obs["ez"] * w)
    pulls = (miss * obs["ex"], miss * obs["ey"], miss * obs["ez"], obs["dbz"] - dbz)
    cells, weights = footprints(shape, obs)

    def total(values: np.ndarray) -> np.ndarray:
        # Whole numbers far below 2^53, so these float64 sums are the int64 sums.
        return np.bincount(cells, np.rint(values * QUANTA).ravel(), size).reshape(shape) / QUANTA

    divisor = total(weights) + 32
    return {
        name: (state[name].astype("f8") + total(weights * pull[:, None]) / divisor).astype("f4")
        for name, pull in zip(FIELDS, pulls, strict=True)
    }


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


def footprints(shape: tuple[int, ...], obs: Columns) -> tuple[np.ndarray, np.ndarray]:
    """Each observation's 125 cells, flattened, and their weights; those off the grid weigh 0."""
    indices, tapers = [], []
    for axis, n in zip("zyx", shape, strict=True):
        p = obs[axis][:, None]
        m = np.floor(p + 0.5) + np.arange(-2, 3)
        t = np.abs(m - p) * 0.4
        s = 1 - t
        tapers.append(np.where((m >= 0) & (m < n), ((s * s) * s) * (1 + 3 * t), 0))
        indices.append(np.clip(m, 0, n - 1).astype(int))
    (k, j, i), (gz, gy, gx) = indices, tapers
    cells = (k[:, :, None] * shape[1] + j[:, None, :])[..., None] * shape[2] + i[:, None, None, :]
    weights = (gz[:, :, None] * gy[:, None, :])[..., None] * gx[:, None, None, :]
    return cells.ravel(), weights.reshape(-1, 125)
