"""A median tolerates broken sensors that ruin a mean.

A median needs all of a cell's values, not their total, so the transition is `Ordered`. Only the
observations travel between nodes: each block makes the lists for its own cells, and drops them.
"""

import matplotlib.pyplot as plt
import numpy as np

import stratus
from stratus import Ordered, nearby

model = stratus.Model(
    state={"median": "f4", "mean": "f4"},
    observation={"t": "f4"},
    transition={"t": Ordered()},
    reach=2,
)


@model.trigger
def trigger(obs, state, emit):
    for j, i in nearby(obs):
        emit(j, i, t=obs.t)


@model.aggregate
def aggregate(cell, total):
    if len(total) > 0:
        cell.median = np.median(total.t)
        cell.mean = np.mean(total.t)


# A warm town in cool country, seen by thermometers of which one in twenty-five reads 85 degrees.
random = np.random.default_rng(1)
y, x = random.uniform(0, 119, 30_000), random.uniform(0, 159, 30_000)
truth = (
    12 + 3 * np.sin(x / 17) * np.cos(y / 23) + 8 * np.exp(-((x - 90) ** 2 + (y - 55) ** 2) / 500)
)
t = np.where(random.random(len(x)) < 0.04, 85, truth + random.normal(0, 0.5, len(x)))

with stratus.LocalCluster(nodes=4) as cluster:
    sim = cluster.simulation("town", model, {"median": 0, "mean": 0}, shape=(120, 160))
    sim.observe({"y": y, "x": x, "t": t}, id="thermometers")
    state = sim.run(until=1).load()

figure, axes = plt.subplots(1, 2, figsize=(11, 4), layout="constrained")
for ax, name in zip(axes, ["mean", "median"], strict=True):
    image = ax.imshow(state[name], origin="lower", vmin=8, vmax=24, cmap="inferno")
    ax.set_title(f"The {name} of the readings within two cells")
figure.colorbar(image, ax=axes, label="°C")
figure.savefig("median.png")
