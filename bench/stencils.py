"""Times three stencils on one core, against loops in Numba that give the same bits.

    python -m bench.stencils [heat | acoustic | shallow_water]

Stratus's time is that of `stratus.reference`, which also takes a digest of every iteration.
"""

import json
import sys
import time
from collections.abc import Callable

import numba
import numpy as np

import stratus

STEPS, REPEATS = 100, 5
C = (-205 / 72, 8 / 5, -1 / 5, 8 / 315, -1 / 560)

heat = stratus.Model({"t": "f4"}, neighbours=1)
acoustic = stratus.Model({"u": "f4", "before": "f4", "c2": "f4"}, neighbours=4)
shallow_water = stratus.Model({"h": "f8", "u": "f8", "v": "f8"}, neighbours=1)


@heat.aggregate
def _(cell, total, state):
    j, i = cell.y, cell.x
    around = state[j - 1, i].t + state[j + 1, i].t + state[j, i - 1].t + state[j, i + 1].t
    cell.t += 0.1 * (around - 4 * cell.t)


@numba.njit
def heat_by_hand(old, new):
    for j in range(1, old.shape[1] - 1):
        up, here, down, out = old[0, j - 1], old[0, j], old[0, j + 1], new[0, j]
        for i in range(len(here) - 2):
            t = np.float64(here[i + 1])
            around = np.float64(up[i + 1]) + down[i + 1] + here[i] + here[i + 2]
            out[i + 1] = t + 0.1 * (around - 4 * t)


@acoustic.aggregate
def _(cell, total, state):
    k, j, i = cell.z, cell.y, cell.x
    nz, ny, nx = state.shape
    if 4 <= k < nz - 4 and 4 <= j < ny - 4 and 4 <= i < nx - 4:
        curve = 3 * C[0] * cell.u
        for d in range(1, 5):
            across = state[k - d, j, i].u + state[k + d, j, i].u + state[k, j - d, i].u
            across = across + state[k, j + d, i].u + state[k, j, i - d].u + state[k, j, i + d].u
            curve += C[d] * across
        cell.u, cell.before = 2 * cell.u - cell.before + cell.c2 * curve, cell.u


@numba.njit
def acoustic_by_hand(old, new):
    u, (nz, ny, nx) = old[0], old.shape[1:]
    for k in range(4, nz - 4):
        for j in range(4, ny - 4):
            for i in range(nx - 8):
                here = np.float64(u[k, j, i + 4])
                curve = 3 * C[0] * here
                for d in range(1, 5):
                    across = (
                        np.float64(u[k - d, j, i + 4]) + u[k + d, j, i + 4] + u[k, j - d, i + 4]
                    )
                    across = across + u[k, j + d, i + 4] + u[k, j, i + 4 - d] + u[k, j, i + 4 + d]
                    curve += C[d] * across
                new[0, k, j, i + 4] = 2 * here - old[1, k, j, i + 4] + old[2, k, j, i + 4] * curve
            new[1, k, j, 4:-4] = u[k, j, 4:-4]


@shallow_water.aggregate
def _(cell, total, state):
    j, i, u, v = cell.y, cell.x, cell.u, cell.v
    e, w, n, s = state[j, i + 1], state[j, i - 1], state[j + 1, i], state[j - 1, i]
    cell.h -= 0.001 * (e.h * e.u - w.h * w.u + n.h * n.v - s.h * s.v)
    cell.u -= 0.001 * (u * (e.u - w.u) + v * (n.u - s.u) + (e.h - w.h))
    cell.v -= 0.001 * (u * (e.v - w.v) + v * (n.v - s.v) + (n.h - s.h))


@numba.njit
def shallow_water_by_hand(old, new):
    h, u, v = old[0], old[1], old[2]
    for j in range(1, h.shape[0] - 1):
        n, s = j + 1, j - 1
        for w in range(h.shape[1] - 2):
            i, e = w + 1, w + 2
            flux = h[j, e] * u[j, e] - h[j, w] * u[j, w] + h[n, i] * v[n, i] - h[s, i] * v[s, i]
            du = u[j, i] * (u[j, e] - u[j, w]) + v[j, i] * (u[n, i] - u[s, i]) + (h[j, e] - h[j, w])
            dv = u[j, i] * (v[j, e] - v[j, w]) + v[j, i] * (v[n, i] - v[s, i]) + (h[n, i] - h[s, i])
            new[0, j, i] = h[j, i] - 0.001 * flux
            new[1, j, i], new[2, j, i] = u[j, i] - 0.001 * du, v[j, i] - 0.001 * dv


CASES = {
    "heat": (heat, heat_by_hand, (1024, 1024)),
    "acoustic": (acoustic, acoustic_by_hand, (96, 96, 96)),
    "shallow_water": (shallow_water, shallow_water_by_hand, (512, 512)),
}


def step_ns(run: Callable[[int], object]) -> float:
    """The time of one step, with the set-up taken off."""
    best = {1: np.inf, 1 + STEPS: np.inf}
    for steps in list(best) * REPEATS:
        started = time.perf_counter_ns()
        run(steps)
        best[steps] = min(best[steps], time.perf_counter_ns() - started)
    return (best[1 + STEPS] - best[1]) / STEPS


def compare(name: str) -> dict[str, object]:
    model, by_hand, shape = CASES[name]
    first = 0.1 * np.random.default_rng(0).random((len(model.state), *shape))
    first = first.astype(next(iter(model.state.values())))

    def in_stratus(steps: int) -> np.ndarray:
        state = stratus.reference(model, dict(zip(model.state, first, strict=True)), until=steps)
        return state.to_dataarray().values

    def in_numba(steps: int) -> np.ndarray:
        old, new = first.copy(), first.copy()
        for _ in range(steps):
            by_hand(old, new)
            old, new = new, old
        return old

    inside = (slice(None), *[slice(4, -4)] * len(shape))
    assert (in_stratus(2)[inside] == in_numba(2)[inside]).all()
    ours, theirs = (step_ns(run) / np.prod(shape) for run in (in_stratus, in_numba))
    return {"stencil": name, "stratus_ns": round(ours, 2), "numba_ns": round(theirs, 2)}


if __name__ == "__main__":
    for chosen in sys.argv[1:] or CASES:
        print(json.dumps(compare(chosen)), flush=True)
