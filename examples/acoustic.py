"""A seismic shot: acoustic waves in 3-D, to eighth order in space, ten steps to a commit.

The source is an observation, and the receivers are probes, which are recorded with every commit.
"""

import math

import matplotlib.pyplot as plt
import numpy as np

import stratus

SUBSTEPS, METRES, SECONDS, HERTZ = 10, 10.0, 1.2e-3, 15.0
WEIGHTS = (-205 / 72, 8 / 5, -1 / 5, 8 / 315, -1 / 560)

model = stratus.Model(
    # `c2` is the square of the cells that sound crosses in one step.
    state={"u": "f4", "before": "f4", "c2": "f4"},
    observation={"amplitude": "f4"},
    transition={"push": stratus.Sum(2**-40)},
    reach=1,
    neighbours=4,
    lifetime=None,
    substeps=SUBSTEPS,
)


@model.trigger
def ricker(obs, state, emit):
    time = ((state.iteration - 1) * SUBSTEPS + state.substep) * SECONDS
    r = (math.pi * (HERTZ * time - 1)) ** 2
    wavelet = obs.amplitude * (1 - 2 * r) * math.exp(-r)
    emit.spread(obs, lambda distance: max(1 - distance, 0.0), push=wavelet)


@model.aggregate
def wave(cell, total, state):
    k, j, i, (nz, ny, nx) = cell.z, cell.y, cell.x, state.shape
    # The outermost four cells stay at rest.
    if 4 <= k < nz - 4 and 4 <= j < ny - 4 and 4 <= i < nx - 4:
        laplacian = 3 * WEIGHTS[0] * cell.u
        for d in range(1, 5):
            around = state[k - d, j, i].u + state[k + d, j, i].u
            around += state[k, j - d, i].u + state[k, j + d, i].u
            around += state[k, j, i - d].u + state[k, j, i + d].u
            laplacian += WEIGHTS[d] * around
        cell.u, cell.before = 2 * cell.u - cell.before + cell.c2 * laplacian + total.push, cell.u


def survey(n):
    """For a cube of `n` cells: the speed of sound in two layers, the shot and the receivers."""
    z, y, x = np.indices((n, n, n))
    speed = np.where(z < n // 2, 1500.0, 2500.0) + 100 * np.sin(x / 9) * np.cos(y / 13)
    shot = {"z": [n / 2 - 10.25], "y": [n / 2 + 0.5], "x": [n / 2 - 0.25], "amplitude": [1.0]}
    receivers = {"z": np.full(n, n // 2 - 20), "y": np.full(n, n // 2), "x": np.arange(n)}
    return speed, shot, receivers


def start(cluster, n):
    speed, shot, receivers = survey(n)
    at_rest = {"u": 0, "before": 0, "c2": (speed * SECONDS / METRES) ** 2}
    sim = cluster.simulation("shot", model, at_rest)
    sim.observe(shot, id="shot")
    sim.probe("line", receivers, fields=["u"])
    return sim


if __name__ == "__main__":
    with stratus.LocalCluster(nodes=3) as cluster:
        sim = start(cluster, 96)
        sim.run(until=30)
        traces = sim.probes["line"]["u"].load()

    figure, ax = plt.subplots(figsize=(8, 5), layout="constrained")
    times, gain = traces["iteration"].values * SUBSTEPS * SECONDS, 4 / np.abs(traces.values).max()
    for x in range(4, 92, 2):
        wiggle = x + gain * traces.values[:, x]
        ax.plot(wiggle, times, color="black", linewidth=0.6)
        ax.fill_betweenx(times, x, wiggle, where=wiggle > x, color="black", interpolate=True)
    ax.set(xlabel="receiver (cell)", ylabel="time (s)", ylim=(times[-1], 0), title="A shot gather")
    figure.savefig("acoustic.png")
