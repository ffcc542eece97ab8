"""The job's answer in one box, computed by the Numba kernel on the box's dependency cone.

It shares no code with the engine.
"""

from collections.abc import Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from bench import job, kernel, variant_kernel
from bench.job import Box
from bench.layout import to_columns, to_fields, to_rows
from stratus.synthetic import SyntheticStorm

# Tiles that are not adjacent never emit to the same cell, so threads can process them at once.
_TILE = 2 * job.EMIT_REACH


def advance(
    storm: SyntheticStorm,
    cycle: int,
    state: Mapping[str, np.ndarray],
    box: Box,
    iterations: int,
    model: str = "storm",
) -> dict[str, np.ndarray]:
    """The state in `box` after `iterations`. The initial `state` must cover the box's `cone`."""
    window = box.cone(iterations, storm.shape)
    columns = to_columns(state)
    flat = columns.reshape(-1, storm.shape[0], 4)
    judge = kernel if model == "storm" else variant_kernel.Kernel(model)
    totals = judge.new_totals(flat)
    heard = [
        box.grown(job.WIDENING * left + job.EMIT_REACH, storm.shape) for left in range(iterations)
    ]
    rows, starts = _by_tile(to_rows(storm.region(cycle, *heard[-1].slices)), storm.shape)
    threads = job.cores()
    stripes = np.array_split(np.arange(len(flat)), threads)

    def trigger(tiles):
        judge.trigger_tiles(rows, starts, tiles, flat, totals, storm.shape, tuple(window))

    with ThreadPoolExecutor(threads) as pool:
        for near in reversed(heard):
            for tiles in _apart(near, storm.shape):
                list(pool.map(trigger, (tiles[n::threads].copy() for n in range(threads))))
            list(pool.map(lambda stripe: judge.aggregate(flat, stripe, totals, stripe), stripes))
    return to_fields(columns[box.within(window)])


def _tiles_along(cells: int) -> int:
    return -(-cells // _TILE)


def _by_tile(rows: np.ndarray, shape: tuple[int, int, int]) -> tuple[np.ndarray, np.ndarray]:
    """The rows sorted by tile and then by height, and the index of each tile's first row."""
    j, i = ((rows[:, axis].astype(np.float64) + 0.5).astype(np.int32) // _TILE for axis in (1, 2))
    tile = j * _tiles_along(shape[2]) + i
    counts = np.bincount(tile, minlength=_tiles_along(shape[1]) * _tiles_along(shape[2]))
    order = np.argsort(tile.astype(np.int64) * shape[0] + rows[:, 0].astype(np.int64))
    return rows[order], np.concatenate([[0], counts.cumsum()])


def _apart(box: Box, shape: tuple[int, int, int]) -> Iterator[np.ndarray]:
    """The tiles that overlap a box, in four sets. No two tiles in one set are adjacent."""
    ys = np.arange(box.y0 // _TILE, _tiles_along(box.y1))
    xs = np.arange(box.x0 // _TILE, _tiles_along(box.x1))
    for dy, dx in np.ndindex(2, 2):
        yield (ys[dy::2, None] * _tiles_along(shape[2]) + xs[dx::2]).ravel()
