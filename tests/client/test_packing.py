"""Packing cells, spooling members and reusing buffers, against plain NumPy."""

import numpy as np
import pytest

from stratus import buffers, native
from stratus.member_files.spooled import SpooledField, Tiling


@pytest.mark.parametrize("shape", [(1, 1, 1), (3, 5, 17), (2, 1, 2500)])
def test_fields_of_any_strides_are_packed_side_by_side(shape):
    random = np.random.default_rng(0)
    fields = [
        random.random((*shape, 1), "f4")[::-1, :, ::-1],
        random.random((*shape, 3)),
        np.moveaxis(random.random((5, *shape), "f4"), 0, -1),
        np.asfortranarray(random.integers(1 << 60, size=(*shape, 2))),
        np.broadcast_to(np.int32(7), (*shape, 2)),
    ]
    wanted = np.concatenate([it.copy().view("u1") for it in fields], -1)
    native.pack(cells := np.zeros_like(wanted), fields)
    assert np.array_equal(cells, wanted)
    with pytest.raises(ValueError, match="do not fill"):
        native.pack(cells, fields[1:])


@pytest.mark.parametrize("shape", [(37, 50), (7, 21, 30)])
def test_a_spooled_field_gives_any_box_of_any_members(shape):
    random = np.random.default_rng(0)
    values, spooled = random.random((*shape, 3)), SpooledField(Tiling(shape, 1 << 16), 3, "f8")
    for member in 2, 0, 1:
        spooled.write(member, values[..., member])
    for _ in range(30):
        box = tuple(slice(*sorted(random.choice(n + 1, 2, replace=False))) for n in values.shape)
        assert np.array_equal(spooled[box], values[box])


def test_a_buffer_is_reused_only_once_its_last_view_is_gone():
    def taken():
        return buffers.empty([4, buffers.MIN_REUSED_BYTES], "u1")

    held, view = taken(), taken().view("u4")[0].data
    address = np.asarray(view).ctypes.data
    assert address not in (taken().ctypes.data, held.ctypes.data)
    del view
    assert taken().ctypes.data == address
