"""`Simulation.profile` times each function, and names the line that keeps it off the fast path."""

import json
import os
import subprocess
import sys

import numpy as np
import pytest

import stratus
from stratus import Sum

SHAPE, ROWS = (40, 50), 300
staged = stratus.Model({"t": "f4"}, scratch={"half": "f4"}, neighbours=2)
pulled = stratus.Model({"t": "f4"}, {"t": "f4"}, {"pull": Sum(2**-24)}, reach=2, lifetime=2)


@staged.stage
def smooth(cell, state):
    cell.half = 0.5 * (state[cell.y, cell.x - 1].t + cell.t)


@staged.stage
def wander(cell, state):
    cell.half += state[cell.y, cell.x + int(cell.t) % 3].half


@staged.aggregate
def keep(cell, total):
    cell.t = cell.half / 2


@pulled.trigger
def pull(obs, state, emit):
    emit.spread(obs, lambda distance: 1 / (1 + distance), pull=obs.t)


@pulled.aggregate
def add(cell, total):
    cell.t += total.pull


def batch(value=1.0):
    y, x = np.random.default_rng(1).uniform(0, np.subtract(SHAPE, 1), (ROWS, 2)).T
    return {"y": y, "x": x, "t": np.full(ROWS, value)}


def test_each_stage_is_timed_and_the_slow_one_is_cited_in_python_and_on_the_command_line(
    cluster, name
):
    sim = cluster.simulation(name, staged, {"t": np.ones(SHAPE)})
    assert sim.profile().path is None
    assert "Run it first" in repr(sim.profile())
    sim.run(until=3)
    profile = sim.profile()
    assert [(it.part, it.function, it.path) for it in profile.parts] == [
        ("stage 1", "smooth", "fast"),
        ("stage 2", "wander", "sandbox"),
        ("trigger", None, None),
        ("aggregate", "keep", "fast"),
    ]
    for part in ("smooth", "wander", "aggregate"):
        assert profile[part].items >= 3 * np.prod(SHAPE)
        assert profile[part].seconds > 0
    (line,) = profile["wander"].lines
    assert __file__ in line
    assert "cell.x + int(cell.t) % 3" in line
    assert not profile["smooth"].lines
    assert profile.path == "mixed"

    def shown(*options):
        command = [sys.executable, "-m", "stratus", "profile", name, *options]
        environment = os.environ | {"STRATUS_CLUSTER": str(cluster.dir)}
        return subprocess.check_output(command, env=environment, text=True)

    assert "Stage 2 runs in the sandbox" in shown()
    assert json.loads(shown("--json"))["parts"][1]["lines"] == [line]


@pytest.mark.parametrize(
    ("value", "options", "reason"),
    [(1.0, {"reach": 1}, "shorter reach"), (1e8, {}, "2^50 quanta")],
)
def test_steps_that_leave_the_fast_path_while_running_say_why(
    cluster, name, value, options, reason
):
    sim = cluster.simulation(name, pulled, {"t": np.zeros(SHAPE)})
    sim.observe(batch(), id="ordinary")
    sim.run(until=2)
    assert (sim.profile().path, sim.profile()["trigger"].reason) == ("fast", None)
    assert sim.profile().instructions
    sim.observe(batch(value), id="unusual", **options)
    sim.run(until=4)
    trigger = sim.profile()["trigger"]
    assert (trigger.path, trigger.lines) == ("mixed", ())
    assert reason in trigger.reason


def test_a_fork_has_its_parents_names_and_its_own_times(cluster, name):
    sim = cluster.simulation(name, pulled, {"t": np.zeros(SHAPE)})
    sim.run(until=2)
    aggregate = sim.fork(f"{name}-fork").profile()["aggregate"]
    assert (aggregate.function, aggregate.items) == ("add", 0)
