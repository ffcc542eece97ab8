"""A radar volume becomes the observations of an ensemble filter, and loses no velocity."""

import numpy as np
import pytest
import xarray as xr

import stratus
from stratus import radar

SITE = (35.0, -97.0, 300.0)
GRID = stratus.Grid.around(*SITE[:2], shape=(5, 41, 41), spacing=1000, bottom=500)


def volume(dbz, vr):
    """One sweep of 360 rays and 72 gates, which reach 18 km."""
    moments = {
        name: (("azimuth", "range"), np.broadcast_to(it, (360, 72)))
        for name, it in [("DBZH", dbz), ("VRADH", vr)]
    }
    rays = {
        "elevation": 1.0,
        "time": np.datetime64("2026-05-20T20:00", "ns"),
        "nyquist_velocity": 25.0,
    }
    coordinates = {"azimuth": np.arange(360) + 0.5, "range": 250.0 * np.arange(1, 73)}
    sweep = xr.Dataset(
        moments | {name: ("azimuth", np.full(360, it)) for name, it in rays.items()}, coordinates
    )
    sweep.coords["no_echo"] = sweep.DBZH.isnull()
    return xr.DataTree.from_dict({"sweep_0": sweep})


def test_superobs_average_each_moment_and_leave_out_folds():
    azimuth, gate = np.radians(np.arange(360) + 0.5)[:, None], np.arange(72)
    dbz = np.where((azimuth < np.pi / 2) | (gate == 0), 40.0, np.nan)
    dbz[180:270] = np.nan
    vr = 10 * np.sin(azimuth) + 0 * gate
    vr[100, 70] = -24
    options = {"superob": 2000, "clear_air": 6000, "outside": 1, "unfold": False}
    gates = radar.read(volume(dbz, vr), GRID, site=SITE, **options)
    rows = dict(list(gates.table.to_pandas().groupby("kind")))
    winds, clear = rows["radial_velocity"], rows["clear_air"]
    assert (winds.gates.sum(), gates.dropped["aliased"]) == (vr.size - 1, 1)
    np.testing.assert_allclose(winds.value, 10 * winds.east, atol=0.02)
    assert (winds.nyquist == 25).all()
    assert (winds.time == "2026-05-20T20:00").all()
    assert (rows["reflectivity"].value == 40).all()
    assert (clear.value == 0).all()
    # The north-east has the echo, and the south-west was not scanned.
    assert {*zip(clear.north > 0, clear.east > 0, strict=True)} == {(True, False), (False, True)}
    with pytest.raises(stratus.InvalidError, match="in metres"):
        radar.read(volume(dbz, vr), GRID, site=SITE, superob=True)


def test_a_velocity_without_an_echo_goes_only_to_a_model_that_asks_for_it():
    dbz = np.where(np.arange(72) < 60, 40.0, np.nan)
    table = radar.read(volume(dbz, 5.0), GRID, site=SITE, outside=1).table
    assert (len(table), table["dbz"].null_count) == (360 * 72, 360 * 12)
    for fields, count in ({"dbz": "f4"}, 360 * 60), ({"dbz": "f4?"}, len(table)), ({}, 360 * 60):
        model = stratus.Model(
            {"n": "f4"},
            {"vr": "f4"} | fields,
            reach=1,
            outside=True,
            statistics={"rows": stratus.Sum(1)},
        )
        model.trigger(lambda obs, state, emit: emit.statistics(rows=1))
        model.aggregate(lambda cell, total: None)
        assert stratus.reference(model, {"n": 0}, [(1, table)], grid=GRID).statistics == {
            "rows": [count]
        }


def test_a_linear_reflectivity_is_not_taken_for_dbz():
    scan = volume(1e4, 1.0)
    scan["sweep_0"]["DBZH"].attrs["units"] = "mm6 m-3"
    with pytest.raises(stratus.InvalidError, match="Convert it to dBZ"):
        radar.read(scan, GRID, site=SITE)
