"""Cycling with an outside forecast model, in one simulation.

A toy weather model carries a temperature field eastwards round the globe. In each cycle its
forecast is assigned as the background, and three passes of successive correction pull that towards
the observations. The levels are uneven, cells under a mountain are missing, and the observations
have gaps, gross errors and places outside the grid.
"""

import math

import matplotlib.pyplot as plt
import numpy as np
import pandas as pd
import xarray as xr

import stratus
from stratus import Sum, nearby

PASSES, CYCLES, GROSS_ERROR_K = 3, 8, 6.0
START, CYCLE = np.datetime64("2026-05-01T00"), np.timedelta64(6, "h")

model = stratus.Model(
    state={"t": "f4?", "background": "f4?"},
    observation={"t": "f4?", "age": "f4"},
    transition={"pull": Sum(quantum=2**-24), "weight": Sum(quantum=2**-24)},
    diagnostics={"o_b": "f4", "o_a": "f4", "rejected": "i4"},
    reach=(1, 3, 3),
    lifetime=PASSES,
)


@model.trigger
def compare(obs, state, emit):
    here = state.interpolate(obs)
    o_b, o_a = obs.t - here.background, obs.t - here.t
    if math.isnan(o_b) or abs(o_b) > GROSS_ERROR_K:
        emit.diagnostics(rejected=1)
        return
    emit.diagnostics(o_b=o_b, o_a=o_a, rejected=0)
    for k, j, i in nearby(obs):
        squared = 4 * (k - obs.z) ** 2 + (j - obs.y) ** 2 + (i - obs.x) ** 2
        weight = math.exp(-squared / 4 - abs(obs.age) / 10_800)
        emit(k, j, i, pull=weight * o_a, weight=weight)


@model.aggregate
def correct(cell, total):
    cell.t += total.pull / (total.weight + 2)


grid = stratus.Grid.geographic(
    np.arange(20, 71, 2.0), np.arange(0, 360, 2.0), levels=[0, 300, 800, 1600, 3000, 5500, 9000]
)
random = np.random.default_rng(0)
place = xr.Dataset(coords=grid.coordinates())
terrain = 4000 * np.exp(-(((place.y - 35) / 6) ** 2) - ((place.x - 90) / 15) ** 2) - 100


def truth(z, y, x, cycle):
    wave = np.sin(np.radians(5 * (x - 6 * cycle))) * np.cos(np.radians(4 * y))
    return 288 - 0.0065 * z + 4 * wave


def forecast(analysis):
    """The outside model. Its wind is too weak, so its forecasts lag behind the truth."""
    filled = analysis.fillna(analysis.mean(["y", "x"]))
    return filled.roll(x=2).where(analysis.z >= terrain)


def observations(cycle, count=20_000):
    height, latitude = random.uniform(0, 97, count) ** 2, random.uniform(19, 70, count)
    longitude = random.uniform(-180, 180, count)
    t = truth(height, latitude, longitude, cycle) + random.normal(0, 0.4, count)
    t += random.choice([0, 25, np.nan], count, p=[0.97, 0.01, 0.02])
    time = START + cycle * CYCLE + random.integers(-90, 90, count).astype("m8[m]")
    table = {"latitude": latitude, "longitude": longitude, "height": height, "t": t}
    return pd.DataFrame(table | {"age": START + cycle * CYCLE - time})


with stratus.LocalCluster(nodes=4) as cluster:
    analysis = (288 - 0.0065 * place.z + 0 * terrain).where(place.z >= terrain)
    sim = cluster.simulation("cycling", model, {"t": analysis, "background": analysis}, grid=grid)
    tables = []
    for cycle in range(CYCLES):
        background = forecast(analysis)
        first = sim.assign({"t": background, "background": background}, id=f"forecast-{cycle}")
        # A trigger sees the state before its iteration, so the last pass needs one more for O-A.
        last = first.first_iteration + PASSES
        ack = sim.observe(observations(cycle), f"obs-{cycle}", lifetime=PASSES + 1, invalid="drop")
        analysis = sim.run(until=last - 1).t.load()
        sim.run(until=last)
        tables.append(sim.diagnostics(ack.id, iteration=last).to_pandas())
        print(f"cycle {cycle}: dropped {ack.dropped}, rejected {tables[-1].rejected.sum():.0f}")

figure, (left, right) = plt.subplots(1, 2, figsize=(9, 3.6), layout="constrained")
for column, label in {"o_b": "O-B", "o_a": "O-A"}.items():
    left.plot([(table[column] ** 2).mean() ** 0.5 for table in tables], "o-", label=label)
    right.hist(tables[-1][column].dropna(), np.linspace(-3, 3, 80), histtype="step", label=label)
left.set(xlabel="cycle", ylabel="root mean square (K)", ylim=0)
right.set(xlabel="departure in the last cycle (K)", ylabel="observations")
left.legend()
figure.savefig("cycling.png")
