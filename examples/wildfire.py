"""Where a fire may spread: twenty forks of one ignition, each with its own seed."""

import matplotlib.pyplot as plt
import numpy as np

import stratus

SHAPE, MEMBERS, STEPS = (120, 180), 20, 130

model = stratus.Model(
    # `lit` is the iteration in which the cell caught fire, or 0.
    state={"lit": "i4", "fuel": "f4"},
    transition={"spark": stratus.Max()},
    neighbours=1,
    parameters={"wind": 0.12},
)


@model.trigger
def lightning(obs, state, emit):
    emit(round(obs.y), round(obs.x), spark=1)


@model.aggregate
def burn(cell, total, state):
    if total.spark > 0:
        cell.lit = cell.iteration
    for dy, dx in (-1, 0), (1, 0), (0, -1), (0, 1):
        is_burning = state[cell.y + dy, cell.x + dx].lit == cell.iteration - 1 > 0
        # The wind blows towards higher x.
        chance = cell.fuel * (1 - state.parameters.wind * dx)
        if cell.lit == 0 and is_burning and cell.random() < chance:
            cell.lit = cell.iteration


y, x = np.indices(SHAPE)
fuel = 0.6 + 0.1 * np.sin(x / 11) * np.cos(y / 9)
fuel[(y - 70) ** 2 + (x - 85) ** 2 < 15**2] = 0  # A lake.

with stratus.LocalCluster(nodes=3) as cluster:
    sim = cluster.simulation("fire", model, {"lit": 0, "fuel": fuel})
    sim.observe({"y": [58, 59, 60], "x": [40, 40, 40]}, id="strike")
    sim.run(until=1)
    members = [sim.fork(f"fire-{seed}", seed=seed) for seed in range(1, MEMBERS + 1)]
    for member in members:
        member.run(until=STEPS, wait=False)
    burnt = np.array([member.run(until=STEPS)["lit"] > 0 for member in members])

figure, (left, right) = plt.subplots(1, 2, figsize=(11, 3.7), layout="constrained")
left.imshow(burnt[0], origin="lower", cmap="Greys")
left.set_title("One member")
figure.colorbar(right.imshow(burnt.mean(axis=0), origin="lower", cmap="inferno"))
right.set_title(f"Probability of burning, from {MEMBERS} forks")
figure.savefig("wildfire.png")
