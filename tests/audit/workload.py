"""What the clients send. A number names each batch's content, so the record stays small."""

import hashlib
from collections.abc import Sequence

import numpy as np
import pyarrow as pa

from .arithmetic import FIELDS, Columns

SHAPE = (6, 96, 128)
RETENTION = 60


def initial(seed: int) -> Columns:
    rng = np.random.default_rng([seed, 0])
    return {name: rng.normal(0, 10, SHAPE).astype("f4") for name in FIELDS}


def observations(content: int) -> Columns:
    """Mostly a few rows, now and then hundreds; half in a storm, and some on the grid's faces."""
    rng = np.random.default_rng([content, 1])
    # Consecutive contents differ in their rows, which tells which of two rivals was taken.
    rows = 1 + content % 28 + (2 * int(rng.integers(200)) if rng.random() < 0.03 else 0)
    where = rng.random((3, rows))
    where[1:, : rows // 2] = rng.normal(0.5, 0.06, (2, rows // 2))
    where = np.clip(where * 1.04 - 0.02, 0, 1) * (np.array(SHAPE)[:, None] - 1)
    beam = rng.normal(size=(3, rows))
    beam /= np.linalg.norm(beam, axis=0)
    values = [*where, *beam, rng.normal(0, 20, rows), rng.normal(30, 15, rows)]
    names = ("z", "y", "x", "ez", "ey", "ex", "vr", "dbz")
    return {name: column.astype("f4") for name, column in zip(names, values, strict=True)}


def arrow(content: int, spoiled: bool) -> bytes:
    """A spoiled batch has one bad row, its last."""
    columns = observations(content)
    if spoiled:
        columns["vr"][-1] = np.nan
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
