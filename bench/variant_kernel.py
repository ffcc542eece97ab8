"""The arithmetic of the job's variants in plain Numba, with the layouts of `kernel`.

Totals are float64 (column, z, 5, part). A sum with a quantum is one part, which counts quanta. An
exact sum is four parts that add up to it. The peak follows the parts of the weight.
"""

import numpy as np

from bench.kernel import SCALE, inline, interpolate, jit, taper

MAX, DECIMAL, BARE = range(3)
_KINDS = {"max": MAX, "decimal": DECIMAL, "bare": BARE}
_PARTS = {MAX: 2, DECIMAL: 1, BARE: 4}


class Kernel:
    """What the module `kernel` has, for one variant."""

    def __init__(self, model: str) -> None:
        self._kind = _KINDS[model]

    def new_totals(self, state: np.ndarray) -> np.ndarray:
        totals = np.zeros((*state.shape[:2], 5, _PARTS[self._kind]))
        if self._kind == MAX:
            totals[..., 4, 1] = -np.inf
        return totals

    def trigger_tiles(self, *arguments: object) -> None:
        _trigger_tiles(self._kind, *arguments)

    def aggregate(self, *arguments: object) -> None:
        _aggregate(self._kind, *arguments)


@inline
def _quantum(kind):
    return 1e-7 if kind == DECIMAL else 1 / SCALE


@inline
def _two_sum(a, b):
    total = a + b
    from_b = total - a
    return total, (a - (total - from_b)) + (b - from_b)


@jit
def _trigger_tiles(kind, rows, starts, tiles, state, totals, grid, window):
    for tile in tiles:
        for row in rows[starts[tile] : starts[tile + 1]].astype(np.float64):
            _spread(kind, row, _values(row, state, grid, window), totals, grid, window)


@jit
def _values(row, state, grid, window):
    z, y, x, ez, ey, ex, vr, dbz = row
    (nz, ny, nx), (y0, _, x0, x1) = grid, window
    k, j, i, width = min(int(z), nz - 2), min(int(y), ny - 2), min(int(x), nx - 2), x1 - x0
    col = (j - y0) * width + i - x0
    u, v, w, echo = [interpolate(state, col, width, k, n, z - k, y - j, x - i) for n in range(4)]
    miss = vr - ((ex * u + ey * v) + ez * w)
    return miss * ex, miss * ey, miss * ez, dbz - echo, 1.0


@inline
def _reached(position, length):
    return range(max(int(position + 0.5) - 2, 0), min(int(position + 0.5) + 3, length))


@jit
def _spread(kind, row, values, totals, grid, window):
    y0, _, x0, x1 = window
    for j in _reached(row[1], grid[1]):
        for i in _reached(row[2], grid[2]):
            col, gy, gx = (j - y0) * (x1 - x0) + i - x0, taper(j, row[1]), taper(i, row[2])
            for k in _reached(row[0], grid[0]):
                weight = (taper(k, row[0]) * gy) * gx
                for field in range(5):
                    value = weight * values[field]
                    if kind != BARE:
                        totals[col, k, field, 0] += np.rint(value / _quantum(kind))
                        continue
                    for n in range(4):
                        totals[col, k, field, n], value = _two_sum(totals[col, k, field, n], value)
                    if value != 0:
                        raise OverflowError("four floats do not hold this exact sum")
                if kind == MAX:
                    totals[col, k, 4, 1] = _greater(totals[col, k, 4, 1], weight * row[7])


@inline
def _greater(a, b):
    """As in a `Max`, -0.0 is less than 0.0."""
    return b if b > a or (b == a and np.signbit(a)) else a


@jit
def rounded_sum(parts):
    """The correctly rounded sum, by Shewchuk's expansions. It overwrites the parts."""
    for new in range(1, len(parts)):
        for old in range(new):
            parts[new], parts[old] = _two_sum(parts[new], parts[old])
    total, error, left = 0.0, 0.0, len(parts)
    while left > 0 and error == 0:
        left -= 1
        total, error = _two_sum(total, parts[left])
    # The smaller parts can only break a tie.
    is_tie = (total + 2 * error) - total == 2 * error
    return total + 2 * error if is_tie and np.sign(error) * parts[:left].sum() > 0 else total


@jit
def _aggregate(kind, state, columns, totals, rows):
    total = np.empty(5)
    for n in range(len(columns)):
        cells, sums = state[columns[n]], totals[rows[n]]
        for k in range(len(cells)):
            for field, parts in enumerate(sums[k]):
                total[field] = rounded_sum(parts) if kind == BARE else parts[0] * _quantum(kind)
            for field in range(4):
                new = np.float64(cells[k, field]) + total[field] / (total[4] + 32.0)
                cells[k, field] = max(new, sums[k, 4, 1]) if kind == MAX and field == 3 else new
        sums.fill(0)
        if kind == MAX:
            sums[:, 4, 1] = -np.inf
