"""The dates of analyses, late files, outages, outside forecasts and what others are told."""

import contextlib
import shlex
import subprocess
import sys
import time

import numpy as np
import pytest
import xarray as xr

import stratus
from cluster.cases import eventually, nudging
from service.running import CASE, ITERATIONS, Service, check, inputs
from stratus.service.journal import Cycle, Journal

#: No cycle of this period falls due during a test.
PERIOD_DAYS = 3650
PERIOD_S = PERIOD_DAYS * 86400
LAST_DUE_S = int(time.time() // PERIOD_S) * PERIOD_S
FORECAST = """
import os, sys
import xarray as xr

if os.environ["STRATUS_ITERATION"] == "9":
    sys.exit(1)
analysis = xr.open_zarr(os.environ["STRATUS_INPUT"] + "/analysis.zarr", chunks=None)
(analysis + 1).to_netcdf(os.environ["STRATUS_OUTPUT"] + "/first-guess.nc")
"""
MEMBERS_FORECAST = """
import os, pathlib, shutil
import netCDF4

for number, path in enumerate(sorted(pathlib.Path(os.environ["STRATUS_INPUT"]).iterdir())):
    with netCDF4.Dataset(shutil.copy(path, os.environ["STRATUS_OUTPUT"]), "r+") as file:
        file["T"][...] += number
"""


def after_an_outage(cluster, name, root, *options):
    """A service that has missed three cycles."""
    service = Service(cluster, root, name, "--every", f"{PERIOD_DAYS}d", *options)
    (service.inbox / ".stratus").mkdir()
    with contextlib.closing(Journal(service.inbox / ".stratus/journal.sqlite")) as journal:
        journal.begin(name, cluster.simulation(name, nudging(), CASE.initial).identity)
        journal.save(Cycle(1, ITERATIONS, LAST_DUE_S - 2 * PERIOD_S))
    return service


def dated(periods):
    """The name of a file that is a minute older than the analysis so many periods from now."""
    date = time.gmtime(LAST_DUE_S + periods * PERIOD_S - 60)
    return time.strftime("K1X%Y%m%d_%H%M%S_V06.parquet", date)


def test_missed_starts_give_one_cycle_and_a_restart_gives_no_more(cluster, name, tmp_path):
    service = after_an_outage(cluster, name, tmp_path)
    with service:
        eventually((service.exports / "latest").exists)
        second = subprocess.run(service.command, capture_output=True, text=True)
        assert "Another service is watching" in second.stderr
    with service:
        for number in range(2):
            service.deliver(f"{number}.parquet", CASE.batch(number))
            service.await_file(f"{number}.parquet")
    assert cluster.open(name).status()["until"] == ITERATIONS
    assert [it.time for it in service.analyses()] == [np.datetime64(LAST_DUE_S, "s")]


def test_each_missed_cycle_can_run_with_the_files_of_its_date(cluster, name, tmp_path):
    told = tmp_path / "told"
    notify = (
        f"echo $STRATUS_TIME $STRATUS_ANALYSIS $(readlink -f {tmp_path}/exports/latest) >> {told}"
    )
    options = "--backlog", "each", "--name-time", "%Y%m%d_%H%M%S", "--notify", notify
    service = after_an_outage(cluster, name, tmp_path, *options, "--max-age", f"{PERIOD_DAYS + 1}d")
    files = {dated(it): CASE.batch(it + 9) for it in range(-4, 2)} | {"x.parquet": CASE.batch(0)}
    for file, contents in files.items():
        service.deliver(file, contents)
    service.run("--until", 3 * ITERATIONS)
    firsts = {id: it.first_iteration for id, it in check(service.analyses(), files).items()}
    assert firsts == {dated(-3): 1, dated(-2): 1, dated(-1): 4, dated(0): 7}
    assert (service.names("rejected"), service.names(".")) == ({dated(-4), "x.parquet"}, {dated(1)})
    lines = [line.split() for line in told.read_text().splitlines()]
    for number, (line, analysis) in enumerate(zip(lines, service.analyses(), strict=True)):
        date = np.datetime64(LAST_DUE_S + (number - 2) * PERIOD_S, "s")
        path = f"{service.exports}/{date.item():%F}/{name}-{date.item():%Y%m%dT%H%M%S}Z.zarr"
        assert (line, analysis.time) == ([f"{date}Z", path, path], date)


def test_the_next_cycles_files_are_taken_while_a_cycle_runs(cluster, name, tmp_path):
    sim = cluster.simulation(name, nudging(), CASE.initial)
    with Service(cluster, tmp_path, name, "--every", "1s", "--iterations", 10**6) as service:
        sim.wait(1)
        service.deliver("early.parquet", CASE.batch(0))
        service.await_file("early.parquet")
    sim.cancel()
    assert sim.batch("early.parquet").first_iteration == 10**6 + 1


def test_an_outside_forecast_makes_each_first_guess_unless_it_fails(cluster, name, tmp_path):
    service = after_an_outage(cluster, name, tmp_path, "--backlog", "each")
    command = shlex.join([sys.executable, "-c", FORECAST])
    assert "without a forecast" in service.run("--forecast", command, "--until", 3 * ITERATIONS)
    analyses = service.analyses()
    assert [[ack.id for ack in inputs(it)] for it in analyses] == [[], ["forecast/4"], []]
    check(analyses, {"forecast/4": {"t": analyses[0].t.values + 1}})


def test_an_export_that_fails_holds_up_no_other_and_is_tried_again(cluster, name, tmp_path):
    service = after_an_outage(cluster, name, tmp_path, "--backlog", "each")
    obstacle = service.exports / time.strftime("%F", time.gmtime(LAST_DUE_S - 2 * PERIOD_S))
    obstacle.touch()
    with pytest.raises(AssertionError, match="cannot write"):
        service.run("--until", 2 * ITERATIONS)
    assert [it.stratus_iteration for it in service.analyses()] == [6]
    obstacle.unlink()
    service.run("--until", 2 * ITERATIONS)
    assert [it.stratus_iteration for it in service.analyses()] == [3, 6]
    assert (service.exports / "latest").samefile(service.exports / f"{name}-000000006.zarr")


def test_the_first_guess_and_the_readers_are_for_the_first_start_alone(cluster, name, tmp_path):
    np.savez(guess := tmp_path / "guess.npz", **CASE.initial)
    options = "--every", "1s", "--until", 1, "--reader", "ada", "--initial", guess
    (service := Service(cluster, tmp_path, name, *options)).run()
    assert cluster.open(name).status()["readers"] == ["ada"]
    cluster.open(name).set_readers("bo")
    guess.unlink()
    service.run()
    assert cluster.open(name).status()["readers"] == ["bo"]

    cluster.open(name).delete()
    cluster.simulation(name, nudging(), CASE.initial)
    with pytest.raises(AssertionError, match="is not the simulation"):
        service.run()


def test_an_outside_forecast_gets_and_gives_member_files(cluster, name, tmp_path):
    (first := tmp_path / "first").mkdir()
    paths = stratus.TwinExperiment(first, 3, (6, 20, 22)).paths
    service = Service(
        cluster, tmp_path, name, "--every", "1s", "--members", first / f"{paths[0].name[:3]}*"
    )
    (tmp_path / "job.py").write_text("import stratus\nmodel = stratus.models.letkf(3, 1, ['T'])")
    command = shlex.join([sys.executable, "-c", MEMBERS_FORECAST])
    assert "ERROR" not in service.run("--forecast", command, "--until", 3 * ITERATIONS)
    wanted = np.stack([xr.load_dataset(path)["T"][0] for path in paths], axis=-1)
    for analysis in service.analyses():
        np.testing.assert_array_equal(analysis["T"], wanted)
        wanted = wanted + np.arange(3, dtype="f4")
    assert analysis.stratus_iteration == 3 * ITERATIONS
