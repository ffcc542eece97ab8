"""Raindrops on a pond that wraps around: the wave equation, with each drop as an observation.

Between drops the state evolves by itself, since each cell's aggregate reads its neighbours.
"""

import math

import matplotlib.pyplot as plt

import stratus
from stratus import Sum, nearby

model = stratus.Model(
    state={"height": "f8", "velocity": "f8"},
    observation={"size": "f4"},
    transition={"push": Sum()},
    reach=6,
    neighbours=1,
    parameters={"speed": 0.65, "drag": 0.004},
)


@model.trigger
def splash(obs, state, emit):
    for j, i in nearby(obs):
        squared = ((j - obs.y) ** 2 + (i - obs.x) ** 2) / 5
        # Down in the middle and up at the rim, so that no water is lost.
        emit(j, i, push=obs.size * (squared - 1) * math.exp(-squared))


@model.aggregate
def wave(cell, total, state):
    j, i, pond = cell.y, cell.x, state.parameters
    around = state[j - 1, i].height + state[j + 1, i].height
    around += state[j, i - 1].height + state[j, i + 1].height
    cell.velocity += pond.speed**2 * (around - 4 * cell.height) + total.push
    cell.velocity *= 1 - pond.drag
    cell.height += cell.velocity


drops = [(40.5, 290.2, 1.5), (120.0, 110.7, 1.0), (170.3, 200.0, 1.0), (75.0, 160.0, 0.7)]

with stratus.LocalCluster(nodes=4) as cluster:
    still = {"height": 0, "velocity": 0}
    sim = cluster.simulation("pond", model, still, shape=(200, 320), periodic=True)
    for number, (y, x, size) in enumerate(drops):
        sim.observe({"y": [y], "x": [x], "size": [size]}, id=f"drop-{number}")
        state = sim.run(until=35 * (number + 1))
    height = state["height"].load()

figure, ax = plt.subplots(figsize=(8, 5.3), layout="constrained")
ax.imshow(height, origin="lower", vmin=-0.15, vmax=0.15, cmap="Blues_r")
ax.set_title("Four drops. What leaves by one edge comes back by the other.")
figure.savefig("ripples.png")
