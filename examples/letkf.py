"""An ensemble Kalman filter moves a front to where a few stations show it to be.

The 40 members disagree on where the front is. So a station corrects the temperature along the front
and hardly at all away from it, and also corrects the wind, which nobody observes.
"""

import matplotlib.pyplot as plt
import numpy as np

import stratus

random = np.random.default_rng(2)
y, x = np.mgrid[:90, :120]


def weather():
    """A meandering front, with a jet along it."""
    front = 45 + sum(
        random.normal(0, 5) * np.sin(x / k + random.uniform(0, 7)) for k in (9, 15, 40)
    )
    across = np.tanh((y - front) / 8)
    return {"t": 12 - 8 * across, "wind": 25 * (1 - across**2)}


truth, members = weather(), [weather() for _ in range(40)]
background = {name: np.stack([member[name] for member in members], axis=-1) for name in truth}
j, i = random.integers(90, size=150), random.integers(120, size=150)
stations = {"y": j, "x": i, "value": truth["t"][j, i] + random.normal(0, 0.5, 150)}
stations |= {"variance": np.full(150, 0.25), "field": np.zeros(150, int)}

model = stratus.models.letkf(members=40, half_width=14, fields=["t", "wind"], dtype="f4")
with stratus.LocalCluster(nodes=4) as cluster:
    sim = cluster.simulation("front", model, background)
    sim.observe(stations, id="stations")
    analysis = sim.run(until=1).mean("member").load()

figure, axes = plt.subplots(1, 3, figsize=(12, 3.3), layout="constrained", sharey=True)
winds = {
    "Background": background["wind"].mean(-1),
    "Analysis": analysis.wind,
    "Truth": truth["wind"],
}
for ax, (title, wind) in zip(axes, winds.items(), strict=True):
    image = ax.imshow(wind, origin="lower", vmin=0, vmax=25, cmap="viridis")
    error = np.sqrt(np.mean((wind - truth["wind"]) ** 2))
    ax.set_title(f"{title}: RMS error {error:.1f} m/s" if error else title)
axes[1].plot(i, j, "w.", markersize=3)
figure.colorbar(image, ax=axes, label="wind (m/s)")
figure.savefig("letkf.png")
