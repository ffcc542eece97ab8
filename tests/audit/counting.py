"""A model whose result depends on the order of its transitions and on its neighbours.

It is here twice: for the cluster, and in NumPy. All its values are whole numbers.
"""

import itertools
from collections.abc import Iterator, Sequence
from functools import cache
from typing import Any

import numpy as np
import pyarrow as pa

import stratus

SHAPE = (2, 24, 32)
LIFETIME = 3
MODULUS = 1_000_003
CELL = np.dtype([("count", "<i8"), ("hash", "<i8")])
OFFSETS = list(itertools.product((-1, 0, 1), repeat=3))


@cache
def compiled() -> Any:
    model = stratus.Model(
        state={"count": "i8", "hash": "i8"},
        observation={"value": "i4"},
        transition={"value": stratus.Ordered()},
        reach=1,
        neighbours=1,
        lifetime=LIFETIME,
    )

    @model.trigger
    def trigger(obs, state, emit):
        value = obs.value + state[int(obs.z), int(obs.y), int(obs.x)].hash % 997
        for k, j, i in stratus.nearby(obs):
            emit(k, j, i, value=value)

    @model.aggregate
    def aggregate(cell, total, state):
        side = state[cell.z, cell.y - 1, cell.x].hash + 2 * state[cell.z, cell.y, cell.x + 1].hash
        folded = cell.hash
        for transition in total:
            folded = (folded * 33 + int(transition.value)) % MODULUS
            cell.count += 1
        cell.hash = (folded * 31 + side + cell.iteration) % MODULUS

    return model.compile(3).to_json()


def initial(seed: int) -> np.ndarray:
    state = np.zeros(SHAPE, CELL)
    state["hash"] = np.random.default_rng(seed).integers(0, MODULUS, SHAPE)
    return state


def rows(content: int) -> np.ndarray:
    """Rows of z, y, x and a value. They are crowded, so that a cell gets several transitions."""
    rng = np.random.default_rng(content)
    high = (SHAPE[0], *(SHAPE[1:] if content % 2 else (4, 4)), 100_000)
    return rng.integers(0, high, (rng.integers(1, 40), 4))


def arrow(content: int) -> bytes:
    table = pa.table(dict(zip(("z", "y", "x", "value"), rows(content).T.copy(), strict=True)))
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, table.schema) as writer:
        writer.write_table(table)
    return sink.getvalue().to_pybytes()


def states(seed: int, batches: Sequence[tuple[int, int]], until: int) -> Iterator[np.ndarray]:
    """The states up to `until`. Each batch is a first iteration and a content, by sequence."""
    yield (state := initial(seed))
    for k in range(1, until + 1):
        live = [rows(content) for first, content in batches if first <= k < first + LIFETIME]
        yield (state := step(state, live, k))


def step(old: np.ndarray, live: list[np.ndarray], iteration: int) -> np.ndarray:
    new, hashes = old.copy(), old["hash"]
    for z, y, x, value in itertools.chain.from_iterable(live):
        for dz, dy, dx in OFFSETS:
            cell = (z + dz, y + dy, x + dx)
            if all(0 <= index < size for index, size in zip(cell, SHAPE, strict=True)):
                folded = new["hash"][cell] * 33 + value + hashes[z, y, x] % 997
                new[cell] = (new["count"][cell] + 1, folded % MODULUS)
    edged = np.pad(hashes, ((0, 0), (1, 0), (0, 1)), mode="edge")
    side = edged[:, :-1, :-1] + 2 * edged[:, 1:, 1:]
    new["hash"] = (new["hash"] * 31 + side + iteration) % MODULUS
    return new
