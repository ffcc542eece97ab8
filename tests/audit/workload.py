"""What the clients send. A number names each batch's content, so the record stays small."""

import hashlib
from collections.abc import Sequence
from functools import lru_cache

import numpy as np
import pyarrow as pa

from .arithmetic import FIELDS, Columns

RETENTION = 60
# The simulations whose leases are watched: small, and soon past their retention.
LEASED_SHAPE, LEASED_RETENTION = (4, 32, 48), 1
STORM_ROWS = 4000
# The bits of a content above these say where its storm is. Without them it is a small batch.
DICE_BITS = 49
NAMES = ("z", "y", "x", "ez", "ey", "ex", "vr", "dbz")
NOT_FINITE, OVERFLOWING = "nan", "3e38"


@lru_cache(4)
def initial(shape: tuple[int, ...], seed: int) -> Columns:
    rng = np.random.default_rng([seed, 0])
    return {name: rng.normal(0, 10, shape).astype("f4") for name in FIELDS}


def observations(shape: Sequence[int], content: int) -> Columns:
    rng, place = np.random.default_rng([content, 1]), content >> DICE_BITS
    where = storm(rng, place) if place else drizzle(rng, content)
    where = np.clip(where * 1.04 - 0.02, 0, 1) * (np.array(shape)[:, None] - 1)
    rows = where.shape[1]
    beam = rng.normal(size=(3, rows))
    beam /= np.linalg.norm(beam, axis=0)
    values = [*where, *beam, rng.normal(0, 20, rows), rng.normal(30, 15, rows)]
    return {name: column.astype("f4") for name, column in zip(NAMES, values, strict=True)}


def drizzle(rng: np.random.Generator, content: int) -> np.ndarray:
    """Mostly a few rows, now and then hundreds; half in the middle, and some on the faces."""
    # Consecutive contents differ in their rows, which tells which of two rivals was taken.
    rows = 1 + content % 28 + (2 * int(rng.integers(200)) if rng.random() < 0.03 else 0)
    where = rng.random((3, rows))
    where[1:, : rows // 2] = rng.normal(0.5, 0.06, (2, rows // 2))
    return where


def storm(rng: np.random.Generator, place: int) -> np.ndarray:
    """Four rows in five lie in 2% of the area, which drifts, and at every fourth place jumps."""
    where, inside = rng.random((3, STORM_ROWS)), STORM_ROWS * 4 // 5
    centre = np.random.default_rng([place // 4, 2]).uniform(0.1, 0.8, 2) + 0.04 * (place % 4)
    radius, angle = 0.08 * np.sqrt(rng.random(inside)), 2 * np.pi * rng.random(inside)
    where[1:, :inside] = centre[:, None] + radius * [np.sin(angle), np.cos(angle)]
    return where


def arrow(shape: Sequence[int], content: int, spoiled: str | None) -> bytes:
    """A spoiled batch has that value in its last row."""
    columns = observations(shape, content)
    if spoiled:
        columns["vr"][-1] = float(spoiled)
    table, sink = pa.table(columns), pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, table.schema) as writer:
        writer.write_table(table)
    return sink.getvalue().to_pybytes()


def packed(state: Columns, low: Sequence[int], high: Sequence[int], field: str | None) -> bytes:
    window = tuple(map(slice, low, high))
    fields = [field] if field else FIELDS
    return np.stack([state[name][window] for name in fields], axis=-1).astype("<f4").tobytes()


def fingerprint(cells: bytes) -> str:
    return hashlib.sha256(cells).hexdigest()[:24]
