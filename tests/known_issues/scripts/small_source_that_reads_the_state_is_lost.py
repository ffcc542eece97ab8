"""A tiny source that is computed from the state is lost if the model's handle did not send it.

Nodes judge only values that depend on the observation alone, since any other may have converged or
may yet grow. The client judges those from a sample of what it has sent. See journal 765.
"""

import sys

import numpy as np

import stratus

DETERMINISTIC = True

model = stratus.Model(
    {"q": "f8", "density": "f8"}, {"rate": "f8"}, {"q": stratus.Sum()}, lifetime=None
)


@model.trigger
def trigger(obs, state, emit):
    emit(int(obs.x), q=obs.rate / state[int(obs.x)].density)


@model.aggregate
def aggregate(cell, total):
    cell.q += total.q


with stratus.LocalCluster(2, threads=1) as cluster:
    sim = cluster.simulation("plume", model, {"q": np.zeros(4), "density": 1}, progress=False)
    cluster.open("plume").observe({"x": [1.0], "rate": [1e-8]})
    try:
        mass = float(sim.run(10, progress=False)["q"].sum())
    except stratus.ModelError:
        sys.exit(0)
if abs(mass / 1e-7 - 1) > 0.01:
    print(f"DEFECT: the mass is {mass}, not 1e-07, and there was no error.")
    sys.exit(1)
