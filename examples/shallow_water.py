"""A mound of water that collapses on a rotating, periodic plane, by classical Runge-Kutta.

The four stages of a step make one iteration, and only the three fields of the fluid are stored.
"""

import matplotlib.pyplot as plt
import numpy as np

import stratus

GRAVITY, CORIOLIS, DT = 1.0, 0.05, 0.5
FLUID, TRIAL, SUM = ("h", "u", "v"), ("h1", "u1", "v1"), ("dh", "du", "dv")

model = stratus.Model(
    state=dict.fromkeys(FLUID, "f8"), scratch=dict.fromkeys(TRIAL + SUM, "f8"), neighbours=1
)


def values(cell, names):
    return [getattr(cell, name) for name in names]


def slopes(cell, state, names):
    """The time derivatives of the fluid that is in the fields `names`."""
    j, i = cell.y, cell.x
    _, u, v = values(cell, names)
    (he, ue, ve), (hw, uw, vw) = values(state[j, i + 1], names), values(state[j, i - 1], names)
    (hn, un, vn), (hs, us, vs) = values(state[j + 1, i], names), values(state[j - 1, i], names)
    return (
        -0.5 * (he * ue - hw * uw + hn * vn - hs * vs),
        CORIOLIS * v - 0.5 * (u * (ue - uw) + v * (un - us) + GRAVITY * (he - hw)),
        -CORIOLIS * u - 0.5 * (u * (ve - vw) + v * (vn - vs) + GRAVITY * (hn - hs)),
    )


def runge_kutta_stage(source, weight, ahead):
    """Adds the slopes at `source` to the sum, and makes the next trial state from them."""

    def stage(cell, state):
        for field, trial, total, slope in zip(
            FLUID, TRIAL, SUM, slopes(cell, state, source), strict=True
        ):
            setattr(cell, total, getattr(cell, total) + weight * slope)
            setattr(cell, trial, getattr(cell, field) + ahead * slope)

    return stage


model.stage(runge_kutta_stage(FLUID, 1, DT / 2))
model.stage(runge_kutta_stage(TRIAL, 2, DT / 2))
model.stage(runge_kutta_stage(TRIAL, 2, DT))


@model.aggregate
def finish(cell, total, state):
    for field, summed, slope in zip(FLUID, SUM, slopes(cell, state, TRIAL), strict=True):
        setattr(cell, field, getattr(cell, field) + DT / 6 * (getattr(cell, summed) + slope))


def at_rest(cells):
    y, x = np.mgrid[:cells, :cells] * (2 * np.pi / cells)
    mound = 0.05 * np.exp(8 * (np.cos(y - 0.3) + np.cos(x - 0.2) - 2))
    return {"h": 1 + mound + 0.01 * np.sin(3 * x + y), "u": 0, "v": 0}


if __name__ == "__main__":
    figure, axes = plt.subplots(1, 3, figsize=(11, 3.6), layout="constrained")
    with stratus.LocalCluster(nodes=3) as cluster:
        sim = cluster.simulation("sea", model, at_rest(128), periodic=True)
        for ax, step in zip(axes, (0, 40, 120), strict=True):
            height = sim.run(until=step)["h"].roll(y=58, x=60).load()
            shown = ax.imshow(height, origin="lower", cmap="RdBu_r", vmin=0.97, vmax=1.03)
            ax.set_title(f"step {step}: mass {float(height.sum()):.6f}")
    figure.colorbar(shown, label="height")
    figure.savefig("shallow_water.png")
