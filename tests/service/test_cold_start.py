"""What is blamed for a failure, if observations have no effect on the first guess."""

import shutil

import pytest

from service.running import Service

#: Commits expire only from one anchor to the next.
ITERATIONS = 50
#: The model makes its own rain.
COLD_START = """
import numpy as np
import stratus

model = stratus.Model({"rain": "f8"}, {"v": "f4"}, {"v": stratus.Sum(1)}, reach=0, lifetime=1)
initial = {"rain": np.zeros(8)}

@model.trigger
def trigger(obs, state, emit):
    emit(int(obs.x), v=obs.v * state.interpolate(obs).rain)

@model.aggregate
def aggregate(cell, total):
    cell.rain = 1 + total.v
"""
#: Only a row at x = 1 brings rain, and only rain gives the other rows an effect.
SEEDED = """
import numpy as np
import stratus

model = stratus.Model({"rain": "f8"}, {"v": "f4"}, {"v": stratus.Sum(1)}, reach=1, lifetime=1)
initial = {"rain": np.zeros(8)}

@model.trigger
def trigger(obs, state, emit):
    rain = state.interpolate(obs).rain
    assert rain >= 0
    if obs.x == 1:
        emit(0, v=obs.v)
    else:
        emit(int(obs.x), v=obs.v * rain)

@model.aggregate
def aggregate(cell, total):
    cell.rain += total.v
"""
ROWS = {"seed": (1, 1), "good": (0, 1), "far": (5, 1), "bad": (0, 1e30), "spoiling": (1, -9999)}


class Cycles:
    """A service that runs one cycle for each file."""

    def __init__(self, cluster, name, root):
        self.cluster, self.name, self.count = cluster, name, 0
        self.job = root / "job.py"
        options = "--every", "1s", "--deadline", "600s", "--renamed", "--iterations", ITERATIONS
        self.service = Service(cluster, root, name, *options)

    def __call__(self, job, files, retention=1000):
        """Returns which of all the files so far are set aside."""
        self.job.write_text(job)
        for kind in files.split():
            self.count += 1
            x, value = map(float, ROWS[kind])
            self.service.deliver(f"{self.count}-{kind}.parquet", {"x": [x], "v": [value]})
            self.service.run("--until", self.count * ITERATIONS)
            self.cluster.open(self.name).set_retention(retention)
        return [ack.is_set_aside for ack in self.cluster.open(self.name).batches()]


@pytest.fixture
def cycles(cluster, name, tmp_path):
    return Cycles(cluster, name, tmp_path)


def test_a_bad_file_is_not_cleared_by_a_state_on_which_it_has_no_effect(cycles):
    assert cycles(COLD_START, "good bad") == [False, True]


def test_two_bad_files_in_a_row_are_set_aside_after_a_cold_start(cycles):
    assert cycles(COLD_START, "good bad bad") == [False, True, True]


@pytest.mark.parametrize("retention", [1, 1000])
def test_bad_files_in_a_row_are_set_aside_once_a_warm_state_is_tagged(cycles, retention):
    cycles(SEEDED, "seed", retention)
    cycles.cluster.open(cycles.name).tag("sound-state", ITERATIONS)
    shutil.rmtree(cycles.service.exports)
    cycles.service.exports.mkdir()
    assert cycles(SEEDED, "good good bad bad", retention) == [False, False, False, True, True]


def test_a_file_that_no_sound_state_can_judge_stops_the_service_until_one_is_tagged(cycles):
    cycles(SEEDED, "seed")
    with pytest.raises(AssertionError, match=r"no effect on commit 0.*tag it `sound-state`"):
        cycles(SEEDED, "bad")
    assert cycles(SEEDED, "") == [False, False]
    cycles.cluster.open(cycles.name).tag("sound-state", ITERATIONS)
    assert cycles(SEEDED, "good") == [False, True, False]


@pytest.mark.parametrize("files", ["spoiling", "spoiling far", "far seed spoiling far"])
def test_a_state_that_is_spoilt_after_a_cold_start_costs_no_file(cycles, files):
    cycles(SEEDED, files, retention=1)
    for _ in range(2):
        with pytest.raises(AssertionError, match=r"spoilt.*spoiling\.parquet.*estore"):
            cycles(SEEDED, "good", retention=1)
    assert not any(cycles(SEEDED, ""))
    assert len(cycles.service.analyses()) == len(files.split())
