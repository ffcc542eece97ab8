"""The job's arithmetic in plain Numba. Every result is checked against it.

Arrays are stored as vertical columns, so that a horizontal halo is a list of rows:
state is float32 (column, z, 4) and totals are int64 (column, z, 5), in units of 2^-24.
Numba's fastmath stays off: no reordering and no fused multiply-add.
"""

import numpy as np
from numba import njit

SCALE = 2.0**24
jit = njit(cache=True, nogil=True, error_model="numpy")
inline = njit(inline="always")


@inline
def lerp(a, b, f):
    return a + f * (b - a)


@inline
def taper(m, p):
    t = abs(m - p) * 0.4
    s = 1.0 - t
    return ((s * s) * s) * (1.0 + 3.0 * t)


@inline
def along_x(state, col, k, field, fx):
    return lerp(np.float64(state[col, k, field]), np.float64(state[col + 1, k, field]), fx)


@inline
def interpolate(state, col, width, k, field, fz, fy, fx):
    below = lerp(along_x(state, col, k, field, fx), along_x(state, col + width, k, field, fx), fy)
    above = lerp(
        along_x(state, col, k + 1, field, fx), along_x(state, col + width, k + 1, field, fx), fy
    )
    return lerp(below, above, fz)


@jit
def trigger(obs, state, totals, grid, window):
    """Add the observations' transitions to totals. Both arrays cover window = (y0, y1, x0, x1)."""
    nz, ny, nx = grid
    y0, _, x0, x1 = window
    width = x1 - x0
    flat = totals.reshape(-1)
    # Five heights times five values are adjacent in a column: one vectorised loop of 25.
    gz, value, gx = np.empty(25), np.empty(25), np.empty(5)
    for o in range(len(obs)):
        z, y, x = np.float64(obs[o, 0]), np.float64(obs[o, 1]), np.float64(obs[o, 2])
        ez, ey, ex = np.float64(obs[o, 3]), np.float64(obs[o, 4]), np.float64(obs[o, 5])
        k, j, i = min(int(z), nz - 2), min(int(y), ny - 2), min(int(x), nx - 2)
        col, fz, fy, fx = (j - y0) * width + i - x0, z - k, y - j, x - i
        u = interpolate(state, col, width, k, 0, fz, fy, fx)
        v = interpolate(state, col, width, k, 1, fz, fy, fx)
        w = interpolate(state, col, width, k, 2, fz, fy, fx)
        dv = np.float64(obs[o, 6]) - ((ex * u + ey * v) + ez * w)
        dz = np.float64(obs[o, 7]) - interpolate(state, col, width, k, 3, fz, fy, fx)

        cz, cy, cx = int(z + 0.5), int(y + 0.5), int(x + 0.5)
        k0, i0 = max(cz - 2, 0), max(cx - 2, 0)
        heights, across = min(cz + 3, nz) - k0, min(cx + 3, nx) - i0
        for m in range(5):
            gx[m] = taper(i0 + m, x)
            g = taper(k0 + m, z)
            for n in range(5):
                gz[5 * m + n] = g
            # Scaling by a power of two is exact, so it can be done before the product with wt.
            value[5 * m] = (dv * ex) * SCALE
            value[5 * m + 1] = (dv * ey) * SCALE
            value[5 * m + 2] = (dv * ez) * SCALE
            value[5 * m + 3] = dz * SCALE
            value[5 * m + 4] = SCALE
        for j in range(max(cy - 2, 0), min(cy + 3, ny)):
            gy = taper(j, y)
            for m in range(across):
                g = gx[m]
                at = np.uint64((((j - y0) * width + i0 + m - x0) * nz + k0) * 5)
                for n in range(np.uint64(5 * heights)):
                    flat[at + n] += np.int64(np.rint(((gz[n] * gy) * g) * value[n]))


@jit
def aggregate(state, columns, totals, rows):
    """Fold totals[rows] into state[columns], and clear those totals."""
    for n in range(len(columns)):
        cells, sums = state[columns[n]], totals[rows[n]]
        for k in range(len(cells)):
            weight = sums[k, 4] / SCALE + 32.0
            for field in range(4):
                cells[k, field] = np.float32(
                    np.float64(cells[k, field]) + (sums[k, field] / SCALE) / weight
                )
        sums.fill(0)


def new_totals(state: np.ndarray) -> np.ndarray:
    return np.zeros((*state.shape[:2], 5), np.int64)


@jit
def trigger_tiles(rows, starts, tiles, state, totals, grid, window):
    for tile in tiles:
        trigger(rows[starts[tile] : starts[tile + 1]], state, totals, grid, window)
