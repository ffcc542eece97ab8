"""Small tables that would exhaust the memory or stack of an unguarded reader."""

import struct
from collections.abc import Callable

import numpy as np
import pyarrow as pa

from http_api.client import arrow


def too_many_rows(encode: Callable[[pa.Table], bytes]) -> bytes:
    return encode(_of(pa.chunked_array([np.zeros(1 << 20, "u1")] * 20)))


def gigabytes() -> bytes:
    return arrow(_of(np.zeros(1 << 27)), "zstd")


def claiming_a_terabyte() -> bytes:
    zeros = np.zeros(12_345)
    honest = arrow(_of(zeros), "zstd")
    lying = honest.replace(struct.pack("<q", zeros.nbytes), struct.pack("<q", 1 << 40))
    assert lying != honest
    return lying


def nested_beyond_any_stack() -> bytes:
    # Thrift's compact form of a list of 200,000 groups, each the only child of the one before.
    group = b"\x35\x00\x18\x01a\x15\x02\x00"
    leaf = b"\x15\x08\x25\x00\x18\x01t\x00"
    footer = b"\x15\x02\x19\xfc\xc1\x9a\x0c" + group * 200_000 + leaf + b"\x16\x00\x19\x0c\x00"
    return b"PAR1" + footer + struct.pack("<I", len(footer)) + b"PAR1"


def _of(column: object) -> pa.Table:
    return pa.table({"y": column, "x": column, "t": column})
