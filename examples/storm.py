"""Follow a moving storm through two cycles: wind and reflectivity from four Doppler radars.

The method is successive corrections, with no ensemble and no mass continuity, so `w` is weak.
"""

import matplotlib.pyplot as plt

import stratus
from stratus import plot
from stratus.synthetic import SyntheticStorm

storm = SyntheticStorm(shape=(8, 200, 300), observations=80_000, seed=7, batch_rows=20_000)
grid = stratus.Grid.around(35.3, -97.5, shape=storm.shape, spacing=(1500, 500, 500))
figure, axes = plt.subplots(1, 2, figsize=(12, 5), layout="constrained")

with stratus.LocalCluster(nodes=4) as cluster:
    sim = cluster.simulation("storm", stratus.models.storm, storm.initial, grid=grid)
    for cycle, ax in enumerate(axes):
        sim.ingest((f"scan-{cycle}-{n}", storm.batch(cycle, n)) for n in range(storm.batches))
        state = sim.run(until=50 * (cycle + 1))
        # The Dataset is lazy, so only the cells that are drawn are read.
        y, x = map(round, storm.centre(0))
        near = state.isel(y=slice(y - 40, y + 40), x=slice(x - 40, x + 40))
        plot.slice(near, z=1, ax=ax, cmap="turbo", vmin=0, vmax=60)

figure.savefig("storm.png")
