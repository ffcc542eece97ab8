"""A synthetic storm with a known truth, seen by four Doppler radars.

    >>> storm = SyntheticStorm(shape=(20, 90, 140), observations=50_000, seed=7)
    >>> initial = storm.initial(slice(0, 20), slice(0, 90), slice(0, 140))
    >>> storm.batch(cycle=0, index=0)["vr"].shape
    (50000,)

An observation is a pure function of (seed, cycle, its number), and the numbers run through space
patch by patch. So any batch, or any region's observations, can be made without making the rest.

Only + - * / and the square root are used. IEEE 754 fixes their every bit, unlike those of a maths
library's sine, so a run on one machine can be checked on another.
"""

import math
from dataclasses import dataclass
from functools import cache, cached_property

import numpy as np
from numpy.typing import NDArray

Columns = dict[str, NDArray[np.float32]]
Floats = NDArray[np.float64]

COLUMNS = ("z", "y", "x", "ez", "ey", "ex", "vr", "dbz")
FIELDS = ("u", "v", "w", "dbz")

_STORM_AREA = 0.02
_WIND_NOISE_M_S = 1.0
_ECHO_NOISE_DBZ = 2.0
_RADAR_SITES = np.array([(0.15, 0.2), (0.1, 0.8), (0.85, 0.15), (0.9, 0.85)])
_PATCHES_A_SIDE = 96
# Few enough rows that NumPy's temporaries stay in the processor's cache.
_ROWS_AT_ONCE = 16_384


@dataclass(frozen=True)
class SyntheticStorm:
    """A vortex, an updraught and an echo that drift through a sheared flow.

    `storm_share` of each cycle's observations lie in a disc over 2% of the area, at all heights,
    and the rest anywhere. The disc moves by half its radius each cycle, counted from 0.
    """

    shape: tuple[int, int, int]
    observations: int
    seed: int
    storm_share: float = 0.8
    batch_rows: int = 250_000

    @property
    def batches(self) -> int:
        """How many batches a cycle has."""
        return -(-self.observations // self.batch_rows)

    @cached_property
    def radius(self) -> float:
        """The disc's radius, in cells."""
        return math.sqrt(_STORM_AREA * (self.shape[1] - 1) * (self.shape[2] - 1) / math.pi)

    def centre(self, cycle: int) -> tuple[float, float]:
        """The (y, x) of the disc's centre in a cycle. The disc rebounds from the grid's edges."""
        low, high = self.radius, np.array(self.shape[1:]) - 1 - self.radius
        place = low + self._draws[:2] * (high - low)
        step = _sine(self._draws[2] + np.array([0, 0.25])) * self.radius / 2
        for _ in range(cycle):
            step = np.where((place + step < low) | (place + step > high), -step, step)
            place = place + step
        return float(place[0]), float(place[1])

    def initial(self, z: slice, y: slice, x: slice) -> Columns:
        """A piece of the initial state: the flow without the storm."""
        return _narrow(FIELDS, self._flow(*self._cells(z, y, x)))

    def truth(self, cycle: int, z: slice, y: slice, x: slice) -> Columns:
        """A piece of what a perfect analysis of the cycle would find."""
        return _narrow(FIELDS, self._truth(cycle, *self._cells(z, y, x)))

    def batch(self, cycle: int, index: int) -> Columns:
        """One batch: a uniform sample of the cycle's observations, in random order."""
        rows = self._observe(cycle, np.arange(index, self.observations, self.batches))
        order = np.random.default_rng([self.seed, cycle, index]).permutation(rows.shape[1])
        return dict(zip(COLUMNS, rows.take(order, axis=1), strict=True))

    def region(self, cycle: int, y: slice, x: slice) -> Columns:
        """The cycle's observations whose nearest cell lies in the given columns."""
        (y0, y1, _), (x0, x1, _) = y.indices(self.shape[1]), x.indices(self.shape[2])
        starts = _patch_starts(self, cycle)
        pieces = [np.empty((len(COLUMNS), 0), np.float32)]
        near = self._patches_near(cycle, y0, y1, x0, x1)
        for patches in np.array_split(near, _PATCHES_A_SIDE):
            runs = [np.arange(starts[patch], starts[patch + 1]) for patch in patches]
            if runs:
                rows = self._observe(cycle, np.concatenate(runs))
                j, i = np.floor(rows[1:3].astype(np.float64) + 0.5)
                pieces.append(rows[:, (y0 <= j) & (j < y1) & (x0 <= i) & (i < x1)])
        return dict(zip(COLUMNS, np.concatenate(pieces, axis=1), strict=True))

    @cached_property
    def _draws(self) -> Floats:
        return np.random.default_rng(self.seed).random(8)

    def _cells(self, z: slice, y: slice, x: slice) -> tuple[Floats, ...]:
        axes = zip((z, y, x), self.shape, strict=True)
        return np.ix_(*(np.arange(*part.indices(n), dtype=np.float64) for part, n in axes))

    def _flow(self, z: Floats, y: Floats, x: Floats) -> list[Floats]:
        """The background flow. Wavelengths are in cells, so all grid sizes are equally smooth."""
        height = z / (self.shape[0] - 1)
        phase = self._draws[3:]
        sy, cy = _sine(y / 173 + phase[0]), _sine(y / 251 + phase[1])
        sx, cx = _sine(x / 229 + phase[2]), _sine(x / 311 + phase[3])
        sz = _sine(0.6 * height + phase[4])
        return [
            (4 + 18 * height) + (3 + sz) * (sy * cx + 0.4 * cy),
            (3 - 7 * height * height) + (3 - sz) * (cy * sx + 0.4 * cx),
            (0.05 + height * (1 - height)) * (sy * sx + 0.5 * cy * cx),
            (6 - 5 * height) + (2.5 + sz) * (cy * cx + 0.5 * sy * sx),
        ]

    def _truth(self, cycle: int, z: Floats, y: Floats, x: Floats) -> list[Floats]:
        centre_y, centre_x = self.centre(cycle)
        height = z / (self.shape[0] - 1)
        dy, dx = (y - centre_y) / self.radius, (x - centre_x) / self.radius
        distance2 = dy * dy + dx * dx
        core = _bump(4 * distance2)
        spin = 190 * core * (1 - 0.5 * height)

        # The vortex winds a band of rain round itself, most tightly near its middle.
        twist = 0.9 / (1 + 5 * distance2)
        sine, cosine = _sine(twist), _sine(twist + 0.25)
        along, across = dx * cosine + dy * sine - 0.42, dy * cosine - dx * sine
        band = _bump(1.3 * along * along + 3.2 * across * across)
        echo = (44 * band + 20 * _bump(distance2)) * _bump(0.6 * (distance2 * distance2))

        u, v, w, dbz = self._flow(z, y, x)
        updraught = 120 * height * (1 - height) * core
        return [u - spin * dy, v + spin * dx, w + updraught, dbz + echo * (1 - 0.6 * height)]

    def _place(self, cycle: int, patch: NDArray[np.intp], a: Floats, b: Floats) -> list[Floats]:
        """The (y, x) of the point (a, b) in each patch. The disc's patches are numbered last."""
        row, column = np.divmod(patch, _PATCHES_A_SIDE)
        in_disc = row >= _PATCHES_A_SIDE
        a, b = (row % _PATCHES_A_SIDE + a) / _PATCHES_A_SIDE, (column + b) / _PATCHES_A_SIDE
        centre_y, centre_x = self.centre(cycle)
        distance = self.radius * np.sqrt(a)
        return [
            np.where(in_disc, centre_y + distance * _sine(b), a * (self.shape[1] - 1)),
            np.where(in_disc, centre_x + distance * _sine(b + 0.25), b * (self.shape[2] - 1)),
        ]

    def _patches_near(self, cycle: int, y0: int, y1: int, x0: int, x1: int) -> NDArray[np.intp]:
        patches = np.arange(2 * _PATCHES_A_SIDE**2)
        a, b = np.array([[0.0], [0], [1], [1]]), np.array([[0.0], [1], [0], [1]])
        y, x = self._place(cycle, patches, a, b)
        # A patch of the disc bulges beyond its corners by under a thousandth of the radius.
        margin = 1 + self.radius / 1000
        near_y = (y.max(axis=0) + margin >= y0) & (y.min(axis=0) - margin <= y1)
        near_x = (x.max(axis=0) + margin >= x0) & (x.min(axis=0) - margin <= x1)
        return patches[near_y & near_x]

    def _observe(self, cycle: int, numbers: NDArray[np.intp]) -> NDArray[np.float32]:
        rows = np.empty((len(COLUMNS), len(numbers)), np.float32)
        for start in range(0, len(numbers), _ROWS_AT_ONCE):
            part = slice(start, start + _ROWS_AT_ONCE)
            rows[:, part] = self._measure(cycle, numbers[part])
        return rows

    def _measure(self, cycle: int, numbers: NDArray[np.intp]) -> list[Floats]:
        key = np.random.SeedSequence([self.seed, cycle]).generate_state(1, np.uint64)
        counter = numbers.astype(np.uint64) * np.uint64(4) + key
        where, rest, wind, echo = (_scramble(counter + np.uint64(n)) for n in range(4))

        patch = np.searchsorted(_patch_starts(self, cycle), numbers, side="right") - 1
        y, x = self._place(cycle, patch, *_uniform_pair(where))
        y, x = np.clip(y, 0, self.shape[1] - 1), np.clip(x, 0, self.shape[2] - 1)
        height, choice = _uniform_pair(rest)
        z = height * (self.shape[0] - 1)

        site = (_RADAR_SITES * self.shape[1:])[(choice * len(_RADAR_SITES)).astype(np.intp)]
        dz, dy, dx = z + 1, y - site[:, 0], x - site[:, 1]
        distance = np.sqrt(dz * dz + dy * dy + dx * dx)
        ez, ey, ex = dz / distance, dy / distance, dx / distance

        u, v, w, dbz = self._truth(cycle, z, y, x)
        vr = ex * u + ey * v + ez * w + _WIND_NOISE_M_S * _normal(wind)
        return [z, y, x, ez, ey, ex, vr, dbz + _ECHO_NOISE_DBZ * _normal(echo)]


@cache
def _patch_starts(storm: SyntheticStorm, cycle: int) -> NDArray[np.int64]:
    """The number of each patch's first observation, and one past the last patch's last."""
    patches = _PATCHES_A_SIDE**2
    in_disc = round(storm.observations * storm.storm_share)
    random = np.random.default_rng([storm.seed, cycle])
    counts = [
        random.multinomial(total, np.full(patches, 1 / patches))
        for total in (storm.observations - in_disc, in_disc)
    ]
    return np.concatenate([[0], *counts]).cumsum()


def _narrow(names: tuple[str, ...], values: list[Floats]) -> Columns:
    return {name: value.astype(np.float32) for name, value in zip(names, values, strict=True)}


def _bump(distance2: Floats) -> Floats:
    return 1 / ((1 + distance2) * (1 + distance2))


def _sine(turns: Floats) -> Floats:
    """sin(2 pi turns), to within 4e-6, by Taylor's series on a quarter turn."""
    shifted = turns - 0.25
    angle = (np.abs(shifted - np.rint(shifted)) - 0.25) * (-2 * math.pi)
    a2 = angle * angle
    return angle * (1 + a2 * (-1 / 6 + a2 * (1 / 120 + a2 * (-1 / 5040 + a2 / 362880))))


def _scramble(counter: NDArray[np.uint64]) -> NDArray[np.uint64]:
    """SplitMix64. NumPy's generators cannot jump to a different place for each element."""
    bits = counter * np.uint64(0x9E3779B97F4A7C15)
    bits = (bits ^ (bits >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    bits = (bits ^ (bits >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return bits ^ (bits >> np.uint64(31))


def _uniform_pair(bits: NDArray[np.uint64]) -> tuple[Floats, Floats]:
    halves = bits.view(np.uint32).astype(np.float64)
    return halves[0::2] * 2.0**-32, halves[1::2] * 2.0**-32


def _normal(bits: NDArray[np.uint64]) -> Floats:
    """The sum of four uniform numbers, scaled to mean 0 and variance 1."""
    quarters = bits.view(np.uint16)
    total = quarters[0::4].astype(np.float64) + quarters[1::4] + quarters[2::4] + quarters[3::4]
    return (total - 2 * 65535) * (math.sqrt(3) / 65536)
