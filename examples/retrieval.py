"""The wind in a rotating updraft, retrieved from two Doppler radars.

Two radars cannot measure three components, and hardly see `w` at all. Mass continuity supplies it.
"""

import matplotlib.pyplot as plt
import numpy as np

import stratus
from stratus.models import CONVERGED, multi_doppler

SHAPE, SPACING, TOP = (21, 81, 81), 500.0, 10_000.0
k, j, i = np.indices(SHAPE)
z, y, x = k * SPACING, (j - 40) * SPACING, (i - 40) * SPACING

squared, density = (x**2 + y**2) / 4e3**2, np.exp(-z / 1e4)
inflow = -6 * np.pi / TOP * np.cos(np.pi * z / TOP) * np.exp(-squared) / density
spin = 6e-3 * np.exp(-squared)
u, v = inflow * x - spin * y + 5 + z / 1e3, inflow * y + spin * x
w = 12 * np.sin(np.pi * z / TOP) * (1 - squared) * np.exp(-squared) / density


def scan(east, north):
    """What a radar at this place measures at every cell."""
    beam = np.stack([z, y - north, x - east])
    ez, ey, ex = beam / np.linalg.norm(beam, axis=0)
    vr = ez * w + ey * v + ex * u + np.random.default_rng(int(east > 0)).normal(0, 0.1, SHAPE)
    columns = {"z": k, "y": j, "x": i, "ez": ez, "ey": ey, "ex": ex, "vr": vr}
    return {name: values.ravel() for name, values in columns.items()}


model = multi_doppler(SPACING)
with stratus.LocalCluster(nodes=4) as cluster:
    sim = cluster.simulation("updraft", model, dict.fromkeys(model.state, 0), shape=SHAPE)
    sim.observe(scan(-28e3, -33e3), id="west")
    sim.observe(scan(28e3, -33e3), id="east")
    wind = sim.run(until=500, stop=CONVERGED)[["u", "v", "w"]].load()
    gradient = np.sqrt(sim.statistics()["gradient_squared"])

error = np.sqrt(np.mean((wind["w"].values - w) ** 2))
assert error < 0.2
figure, (left, right) = plt.subplots(
    1, 2, figsize=(11, 4), width_ratios=(2, 1), layout="constrained"
)
section, km = wind.isel(y=40), (x[:, 40] / 1e3, z[:, 40] / 1e3)
colours = left.pcolormesh(*km, section["w"], cmap="RdBu_r", vmin=-20, vmax=20)
left.quiver(*(np.asarray(it)[::2, ::4] for it in (*km, section["u"], section["w"])))
left.set(
    xlabel="x (km)", ylabel="height (km)", title=f"Retrieved wind. RMS error of w: {error:.2f} m/s"
)
figure.colorbar(colours, label="w (m/s)")
right.semilogy(gradient["iteration"], gradient)
right.axhline(CONVERGED.threshold**0.5, color="grey", linestyle="--")
right.set(xlabel="iteration", title="RMS gradient, and the stop rule")
figure.savefig("retrieval.png")
