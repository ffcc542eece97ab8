"""The sums that show that a block has the cells which were hashed in slabs."""

import numpy as np
import pytest

from stratus.boxes import in_c_order
from stratus.client.box_sums import BoxSums


@pytest.mark.parametrize("shape", [(300_001,), (700, 333), (9, 200, 301), (5, 2, 4)])
@pytest.mark.parametrize("dtype", ["f4", "f8"])
@pytest.mark.parametrize("slab_cells", [250, 70_000])
def test_a_block_matches_only_with_the_cells_that_were_added(shape, dtype, slab_cells):
    cells, sums = np.random.default_rng(0).random(shape).astype(dtype), BoxSums(shape)
    for slab in in_c_order(tuple(slice(0, length) for length in shape), slab_cells):
        sums.add(slab, cells[slab])
    block = tuple(slice(length // 2, length) for length in shape)
    right, nudged = cells[block].copy(), cells[block].copy()
    nudged.flat[-1] = np.nextafter(nudged.flat[-1], 2, dtype=dtype)
    assert sums.has(block, right)
    for wrong in nudged, -right, 2 * right, np.roll(right, 1, -1), np.roll(right, 1, 0):
        assert not sums.has(block, wrong)


def test_a_box_that_cuts_through_blocks_is_never_confirmed():
    cells, sums = np.zeros(1 << 20, "f4"), BoxSums([1 << 20])
    sums.add((slice(0, 1 << 20),), cells)
    assert sums.has((slice(0, 8),), cells[:8])
    assert not sums.has((slice(0, 9),), cells[:9])
