"""A source that is too small for the default quantum is lost if the model's handle did not send it.

The client that has the model's functions judges a sample of the observations that it has sent.
Nodes cannot tell a tiny source from a tiny weight. Journal 764 has the options.
"""

import sys

import numpy as np

import stratus

DETERMINISTIC = True

model = stratus.Model({"q": "f8"}, {"rate": "f8"}, {"q": stratus.Sum()}, lifetime=None)


@model.trigger
def trigger(obs, state, emit):
    emit(int(obs.x), q=obs.rate)


@model.aggregate
def aggregate(cell, total):
    cell.q += total.q


with stratus.LocalCluster(2, threads=1) as cluster:
    sim = cluster.simulation("plume", model, {"q": np.zeros(4)}, progress=False)
    cluster.open("plume").observe({"x": [1.0], "rate": [1e-8]})
    try:
        mass = float(sim.run(10, progress=False)["q"].sum())
    except stratus.ModelError:
        sys.exit(0)
if abs(mass / 1e-7 - 1) > 0.01:
    print(f"DEFECT: the mass is {mass}, not 1e-07, and there was no error.")
    sys.exit(1)
