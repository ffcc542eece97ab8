"""What the clients send. It follows from a seed, so a history need not hold any of it."""

import zlib
from dataclasses import dataclass

import numpy as np

from stratus.synthetic import FIELDS, Columns, SyntheticStorm

_STEP = np.uint64(0x9E3779B97F4A7C15)


@dataclass(frozen=True)
class Workload:
    """The storm model on a small grid, with batches that cluster in many ways."""

    seed: int
    shape: tuple[int, int, int] = (12, 64, 96)
    #: The most in a batch.
    rows: int = 600
    #: Short, so that anchors and batches are dropped while the faults go on.
    retention: int = 60

    def initial(self) -> Columns:
        return SyntheticStorm(self.shape, 0, self.seed).initial(*[slice(None)] * 3)

    def batch(self, id: str) -> Columns:
        random = np.random.default_rng([self.seed, zlib.crc32(id.encode())])
        rows, high = int(random.integers(1, self.rows + 1)), np.array(self.shape) - 1
        # Those that all fall on one spot make the planner divide a block's observations.
        spread = random.choice([0.002, 0.002, 0.05, 0.2])
        centre = (np.random.default_rng(self.seed) if spread < 0.01 else random).random(3) * high
        near = centre + random.normal(size=(rows, 3)) * high * spread
        places = np.where(random.random((rows, 1)) < 0.8, near, random.random((rows, 3)) * high)
        beams = random.normal(size=(rows, 3))
        beams /= np.linalg.norm(beams, axis=1, keepdims=True)
        values = np.hstack([np.clip(places, 0, high), beams, random.normal(10, 10, (rows, 2))])
        names = ("z", "y", "x", "ez", "ey", "ex", "vr", "dbz")
        return dict(zip(names, values.T.astype(np.float32), strict=True))


def digest(fields: Columns) -> str:
    """A whole state's digest, from its documented definition and none of the cluster's code."""
    words = np.stack([fields[name] for name in FIELDS], axis=-1).reshape(-1).view("<u8")
    bits = words + np.arange(1, len(words) + 1, dtype=np.uint64) * _STEP
    bits = (bits ^ (bits >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    bits = (bits ^ (bits >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return f"{int((bits ^ (bits >> np.uint64(31))).sum()):016x}"
