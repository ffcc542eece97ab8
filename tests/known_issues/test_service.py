"""Open bugs of the cycling service."""

import contextlib
import shutil

import numpy as np
import pytest

import stratus
from known_issues.marks import defect, open_bug
from service.office import Office
from service.test_cold_start import SEEDED, Cycles
from service.test_repeats import counting_forecast, take_back_before_its_cycle


@open_bug("crash or hang", "P168")
def test_cycles_go_on_although_a_trial_fits_nowhere(cluster, name, tmp_path):
    """A sum overflows, no fork fits, and the state is beyond the service's memory."""
    office = Office(cluster, name, tmp_path, token=cluster.create_token(name))
    cluster.set_limits(name, simulations=1)
    office.memory_factor = 2**60
    office.deliver("good.parquet", [1], 1)
    office.deliver("crowd.parquet", [4e18] * 4, 1)
    (log := office.root / "log").touch()
    office.run_until(1, lambda: office.sim.committed or log.read_text().count("no fork fits") > 2)
    with defect():
        assert office.sim.committed


@open_bug("crash or hang", "P168")
def test_two_bad_files_in_a_row_are_set_aside_though_the_spin_up_is_gone(cluster, name, tmp_path):
    """No state is left that tells a bad file from a spoilt state, so the service exits."""
    cycles = Cycles(cluster, name, tmp_path)
    cycles(SEEDED, "seed good", retention=1)
    shutil.rmtree(cycles.service.exports)
    cycles.service.exports.mkdir()
    cycles(SEEDED, "good bad", retention=1)
    with defect(match="passes on commit 0"):
        cycles(SEEDED, "bad")


@open_bug("wrong answer", "P173")
def test_a_replaced_cluster_is_refused_though_its_bad_file_was_mended(tmp_path):
    """The mended file has the bad one's name and cycle, so the bad one is published."""
    (folder := tmp_path / "archive").mkdir()
    with stratus.LocalCluster(2, threads=1) as old, stratus.LocalCluster(2, threads=1) as new:
        office = take_back_before_its_cycle(old, new, folder, tmp_path, "mended_file")
        with defect(pytest.fail.Exception), pytest.raises(stratus.ConflictError):
            office.run(3)


@open_bug("crash or hang", "P172")
def test_a_set_aside_is_repeated_although_its_cycle_was_finished_by_hand(tmp_path):
    """A restore needs an operator's `set_aside` again, if the operator also ran that cycle."""
    (folder := tmp_path / "archive").mkdir()
    with stratus.LocalCluster(2, threads=1) as old:
        old.archive.set(folder)
        office = Office(old, "forecast", tmp_path)
        office.settings["forecast"] = counting_forecast(office, "cp")
        np.savez(tmp_path / "2.npz", n=np.full(8, -9999.0))
        office.run(2)
        office.deliver("good.parquet", [1], 4)
        with pytest.raises(stratus.ModelError):
            office.run(4, forecast=None)
        office.sim.set_aside("good.parquet")
        office.sim.run(4)
        office.run(5, forecast=None)
        old.archive.wait()
    with stratus.LocalCluster(2, threads=1) as new:
        new.archive.restore(folder, at={"forecast": 1})
        office.where = new.dir
        with contextlib.suppress(stratus.ModelError):
            office.run(4, forecast=counting_forecast(office, "cp"))
        ack = new.open("forecast").batch("good.parquet")
    with defect():
        assert ack is None or ack.is_set_aside
