"""What is blamed for a failure, if observations have no effect on the first guess."""

import shutil

import pytest

import stratus
from service.cold_models import raining, seeded
from service.office import Office

#: Commits expire only from one anchor to the next. The office's first cycle has one iteration.
ITERATIONS = 50
ROWS = {"seed": (1, 1), "good": (0, 1), "far": (5, 1), "bad": (0, 1e30), "spoiling": (1, -9999)}


class Cycles:
    """A service that runs one cycle for each file."""

    def __init__(self, cluster, name, root, model, retention=1000):
        self.office, self.count = Office(cluster, name, root, model, iterations=ITERATIONS), 0
        self.office.sim.set_retention(retention)

    def __call__(self, files):
        """Returns which of all the files so far are set aside."""
        for kind in files.split():
            self.count += 1
            x, value = ROWS[kind]
            self.office.deliver(f"{self.count}-{kind}.parquet", [value], self.count, x=x)
        if files:
            self.office.run(self.count, until=1 + (self.count - 1) * ITERATIONS)
        return [ack.is_set_aside for ack in self.office.sim.batches()]


@pytest.fixture
def place(cluster, name, tmp_path):
    return cluster, name, tmp_path


def test_a_bad_file_is_not_cleared_by_a_state_on_which_it_has_no_effect(place):
    assert Cycles(*place, raining())("good bad") == [False, True]


def test_two_bad_files_in_a_row_are_set_aside_after_a_cold_start(place):
    assert Cycles(*place, raining())("good bad bad") == [False, True, True]


@pytest.mark.parametrize("retention", [1, 1000])
def test_bad_files_in_a_row_are_set_aside_once_a_warm_state_is_tagged(place, retention):
    (cycles := Cycles(*place, seeded(), retention))("seed")
    cycles.office.sim.tag("sound-state", 1)
    shutil.rmtree(cycles.office.exports)
    cycles.office.exports.mkdir()
    assert cycles("good good bad bad") == [False, False, False, True, True]


def test_a_file_that_no_sound_state_can_judge_stops_the_service_until_one_is_tagged(place):
    cycles = Cycles(*place, seeded())
    with pytest.raises(stratus.ModelError, match=r"no effect on commit 0.*tag it `sound-state`"):
        cycles("seed bad")
    assert cycles("") == [False, False]
    cycles.office.sim.tag("sound-state", 1)
    assert cycles("good") == [False, True, False]


@pytest.mark.parametrize("files", ["spoiling", "spoiling far", "far far seed spoiling far"])
def test_a_state_that_is_spoilt_after_a_cold_start_costs_no_file(place, files):
    (cycles := Cycles(*place, seeded(), retention=1))(files)
    for _ in range(2):
        with pytest.raises(stratus.ModelError, match=r"spoilt.*spoiling\.parquet.*estore"):
            cycles("good")
    assert not any(cycles(""))
    assert len(cycles.office.analyses()) == len(files.split())
