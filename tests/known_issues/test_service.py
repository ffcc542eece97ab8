"""Open bugs of the cycling service."""

import shutil

import pytest

import stratus
from known_issues.marks import defect, open_bug
from service.office import Office
from service.test_cold_start import SEEDED, Cycles
from service.test_repeats import take_back_before_its_cycle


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
