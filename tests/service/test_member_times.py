"""The member files that the outside model gets state the date of the analysis that they hold."""

import shlex
import sys

import netCDF4
import numpy as np
import pytest

import stratus
from service.running import ITERATIONS, Service, inputs
from stratus.service import member_times
from stratus.service.journal import Cycle

NOON_S = 1_800_014_400
START, END, OTHER = (Cycle(1, 1, NOON_S + it) for it in (0, 300, -300))
#: Like WRF, it refuses files of another date than its start. Its second run fails in any case.
FORECAST = """
import os, pathlib, shutil
import netCDF4, numpy as np

start, end = (os.environ[f"STRATUS_{it}"][:-1].replace("T", "_") for it in ("START", "TIME"))
assert os.environ["STRATUS_ITERATION"] != "9"
for path in pathlib.Path(os.environ["STRATUS_INPUT"]).iterdir():
    with netCDF4.Dataset(shutil.copy(path, os.environ["STRATUS_OUTPUT"]), "r+") as file:
        assert file["Times"][0].tobytes().decode() == start
        file["Times"][0] = np.frombuffer(end.encode(), "S1")
"""


def text(length):
    return "S1", ("Time", length), np.frombuffer(b"2020-05-01_00:00:00".ljust(length), "S1"), None


@pytest.mark.parametrize(
    ("name", "dtype", "shape", "value", "units", "stamped"),
    [
        ("Times", *text(19), b"2027-01-15_12:00:00"),
        ("xtime", *text(64), b"2027-01-15_12:00:00".ljust(64)),
        ("time", "f8", ("Time",), 20200501.0, "day as %Y%m%d.%f", 20270115.5),
        ("time", "f8", ("Time",), 0, "minutes since 2027-1-15 00:00:00", 720),
    ],
)
def test_each_models_time_is_set_and_checked(tmp_path, name, dtype, shape, value, units, stamped):
    with netCDF4.Dataset(path := tmp_path / "member.nc", "w") as file:
        for dimension in shape:
            file.createDimension(str(dimension), None if dimension == "Time" else dimension)
        file.createVariable(name, dtype, [*map(str, shape)])[0] = value
        file[name].setncatts({"units": units} if units else {})
    member_times.stamp(path, START)
    with netCDF4.Dataset(path) as file:
        assert (file[name][0] if units else file[name][0].tobytes()) == stamped
    member_times.stamp(path, END)
    member_times.check(path, END, START)
    member_times.stamp(path, OTHER)
    with pytest.raises(stratus.InvalidError, match=END.date()):
        member_times.check(path, END, START)


def test_the_files_have_the_analysiss_date_after_a_failed_forecast(cluster, name, tmp_path):
    (first := tmp_path / "first").mkdir()
    paths = stratus.TwinExperiment(first, 3, (6, 20, 22)).paths
    for path in paths:
        with netCDF4.Dataset(path, "r+") as file:
            file.createDimension("DateStrLen", 19)
            file.createVariable("Times", "S1", ("Time", "DateStrLen"))[0] = text(19)[2]
    service = Service(
        cluster, tmp_path, name, "--every", "1s", "--members", f"{first}/{paths[0].name[:3]}*"
    )
    (tmp_path / "job.py").write_text("import stratus\nmodel = stratus.models.letkf(3, 1, ['T'])")
    command = shlex.join([sys.executable, "-c", FORECAST])
    service.run("--forecast", command, "--until", 4 * ITERATIONS)
    assert [len(inputs(it)) for it in service.analyses()] == [0, 1, 0, 1]
