"""Cycles an ensemble filter for radar with an outside forecast model, from files to files."""

import matplotlib.pyplot as plt

import stratus
from stratus import observations, plot
from stratus.models import Kind, letkf, radial_velocity, reflectivity

wrf = stratus.TwinExperiment("ensemble", members=20, shape=(30, 64, 64))
files = stratus.MemberFiles(wrf.paths)
kinds = {name: Kind(name, 60e3, 3e3, outlier=4) for name in ("U", "V", "T", "QVAPOR")}
kinds["reflectivity"] = Kind(reflectivity(), radius=10e3, vertical_radius=3e3, outlier=4)
kinds["radialVelocity"] = Kind(radial_velocity(), radius=10e3, vertical_radius=3e3, outlier=4)
options = {"rtps": 0.9, "adaptive": True, "positive": ["QVAPOR", "QRAIN", "QSNOW", "QGRAUP"]}
model = letkf(20, fields=wrf.fields, dtype="f4", kinds=kinds, grid=files.grid, **options)

cycles = []
with stratus.LocalCluster(nodes=4) as cluster:
    sim = cluster.simulation("storms", model, files)
    for cycle in range(1, 5):
        wrf.forecast()
        table = observations.read(wrf.observe(f"ioda_{cycle}.nc"))
        sim.assign(files)
        sim.observe(table, id=f"ioda-{cycle}")
        files.write(sim.run(until=cycle))
        cycles.append(observations.departures(sim, table))

figure, axes = plt.subplots(1, 3, figsize=(13, 3.8), layout="constrained")
plot.evolution(cycles, "reflectivity", ax=axes[0])
plot.profile(cycles, "radialVelocity", ax=axes[1])
plot.rank_histogram(cycles, "radialVelocity", ax=axes[2])
figure.savefig("radar_letkf.png")
