"""Random numbers as plain Python computes them. The compiler generates the same arithmetic.

A number is Threefry-2x64-20 (Salmon et al., "Parallel random numbers: as easy as 1, 2, 3", 2011) of
a key and a counter, so it does not depend on which node draws it, or on when.

| | first word | second word |
|---|---|---|
| key | the seed | the number of substeps before this one |
| a cell's counter | its index in C order | 1 + its stage, and the number of earlier draws |
| an observation's | a hash of its values | its row in its batch, and the number of earlier draws |
"""

import itertools
import math
import struct
from numbers import Integral
from typing import Any

from stratus.errors import InvalidError

MASK = 2**64 - 1
ROTATIONS = (16, 42, 12, 31, 16, 32, 24, 21)
PARITY = 0x1BD11BDAA9FC1A22
MULTIPLIER = 0x2545F4914F6CDD1D
#: The draws take the low 32 bits. One call of a function is stopped long before it uses them up.
STREAM_SHIFT, ROW_SHIFT = 32, 40


def checked_seed(seed: Any) -> int:
    if not (isinstance(seed, Integral) and 0 <= int(seed) <= MASK):
        raise InvalidError(f"A seed is a whole number from 0 to 2**64 - 1, not {seed!r}.")
    return int(seed)


def threefry(key: tuple[int, int], counter: tuple[int, int]) -> tuple[int, int]:
    keys = (*key, key[0] ^ key[1] ^ PARITY)
    a, b = counter
    for turn in range(6):
        a, b = (a + keys[turn % 3]) & MASK, (b + keys[(turn + 1) % 3] + turn) & MASK
        for bits in ROTATIONS[turn % 2 * 4 :][:4] if turn < 5 else ():
            a = (a + b) & MASK
            b = ((b << bits | b >> 64 - bits) & MASK) ^ a
    return a, b


class Stream:
    """The numbers that one call of a model's function draws."""

    def __init__(self, key: tuple[int, int], place: int, first_draw: int) -> None:
        self._key, self._place, self._draws = key, place, itertools.count(first_draw)

    @classmethod
    def of_cell(cls, key: tuple[int, int], index: int, stage: int) -> "Stream":
        return cls(key, index, (1 + stage) << STREAM_SHIFT)

    @classmethod
    def of_observation(cls, key: tuple[int, int], values: bytes, row: int) -> "Stream":
        hashed = 0
        for (word,) in struct.iter_unpack("<I", values):
            hashed = ((hashed ^ word) * MULTIPLIER) & MASK
            hashed ^= hashed >> 32
        return cls(key, hashed, row << ROW_SHIFT)

    def random(self) -> float:
        return self._draw()[0]

    def normal(self) -> float:
        """By the Box-Muller transform."""
        a, b = self._draw()
        return math.sqrt(math.log(1 - a) * -2) * math.cos(b * math.tau)

    def _draw(self) -> list[float]:
        words = threefry(self._key, (self._place, next(self._draws)))
        return [(word >> 11) * 2.0**-53 for word in words]
