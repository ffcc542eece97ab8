"""A forecast with every kind of input, in which any wrong bit reaches the end."""

import dataclasses

import numpy as np

import stratus
from stratus import Sum, nearby

SHAPE = (3, 20, 27)
SEED = 11
CYCLE = 35
GAUGES = {"z": [0, 1.5], "y": [3.25, 7], "x": [0.5, 20]}

model = stratus.Model(
    state={"t": "f4", "ice": "f8?", "members": ("f4", 2), "hits": "i4"},
    observation={"t": "f4", "station": "i8"},
    transition={"pull": Sum(2**-24), "weight": Sum(2**-24)},
    statistics={"miss": Sum()},
    reach=1,
    lifetime=45,
)


@model.trigger
def trigger(obs, state, emit):
    miss = obs.t - state.interpolate(obs).t + obs.station % 3
    emit.statistics(miss=miss)
    for k, j, i in nearby(obs):
        emit(k, j, i, pull=miss, weight=1.0)


@model.aggregate
def aggregate(cell, total, state):
    cell.t += total.pull / (total.weight + 32) + state.statistics.miss / 1e5
    cell.members += cell.t / 64 + cell.random()
    cell.hits += total.weight > 0


def initial(seed=0, shape=SHAPE):
    t = np.random.default_rng(seed).random(shape)
    return {"t": t, "ice": np.where(t < 0.2, np.nan, t), "members": 1, "hits": 0}


def rows(seed, shape=SHAPE, count=40):
    random = np.random.default_rng(seed)
    table = {axis: random.uniform(0, n - 1, count) for axis, n in zip("zyx", shape, strict=True)}
    return table | {"t": random.random(count), "station": random.integers(2**60, size=count)}


class Forecast:
    """A simulation, and all the inputs that it has acknowledged."""

    def __init__(self, cluster, name="forecast", shape=SHAPE, **options):
        self.shape, self.inputs = shape, []
        options = {"retention": 0, "seed": SEED} | options
        self.sim = cluster.simulation(name, model, initial(0, shape), **options)

    def observe(self, id, table, **options):
        self.inputs.append((self.sim.observe(table, id=id, **options), table))

    def send(self, cycle):
        """Sends two plain batches, one that is booked ahead, and at times an assignment."""
        for radar in range(2):
            self.observe(f"scan-{cycle}-{radar}", rows([cycle, radar], self.shape))
        at = (cycle + 1) * CYCLE + 20
        self.observe(f"booked-{cycle}", rows([cycle, 2], self.shape), at=at, lifetime=70)
        if cycle % 3 == 1:
            fields = {"t": initial(cycle, self.shape)["t"], "members": cycle}
            self.inputs.append((self.sim.assign(fields, id=f"background-{cycle}"), fields))

    def cycles(self, numbers):
        for cycle in numbers:
            self.send(cycle)
            self.sim.run((cycle + 1) * CYCLE)

    def reference(self, until, inputs=None, **options):
        inputs = self.inputs if inputs is None else inputs
        return stratus.reference(model, initial(0, self.shape), inputs, until, seed=SEED, **options)

    def check(self, state, until, inputs=None):
        wanted = self.reference(until, inputs)
        for field in model.state:
            assert state[field].values.tobytes() == wanted[field].values.tobytes(), (field, until)


def facts(sim):
    """What a restore has to bring back, apart from the cells."""
    status = sim.status()
    keys = "owner", "priority", "readers", "retention", "seed", "tags", "committed", "metadata"
    commits = [dataclasses.asdict(commit) for commit in sim.history(0).commits]
    probes = {name: readings.to_dict() for name, readings in sim.probes.items()}
    return {key: status[key] for key in keys}, commits, list(sim.batches()), repr(probes)
