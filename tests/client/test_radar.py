"""Radar files become observations. Py-ART supplies the files and the expected values."""

import bz2

import h5py
import numpy as np
import pyart
import pytest
import xradar

import stratus
from bench import gridding
from stratus import Grid, radar

pytestmark = pytest.mark.filterwarnings("ignore")

OKLAHOMA = Grid.around(36.49083, -97.59417, shape=(5, 101, 101), spacing=1000)
# Old NEXRAD files do not say where they are.
CHICAGO = (41.604, -88.085, 231.0)


def columns(gates):
    """Every row, with NaN for null."""
    return {name: gates.table[name].to_numpy() for name in gates.table.column_names}


def test_cfradial_gates_lie_where_pyart_puts_them():
    theirs = pyart.io.read(pyart.testing.CFRADIAL_PPI_FILE)
    dbz = theirs.fields["reflectivity_horizontal"]["data"]
    gates = radar.read(pyart.testing.CFRADIAL_PPI_FILE, OKLAHOMA)
    assert gates.dropped == {"no_echo": np.ma.count_masked(dbz)}

    order = np.argsort(theirs.azimuth["data"])
    kept, ours = ~dbz.mask[order], columns(gates)
    assert np.array_equal(ours["dbz"], dbz.data[order][kept])
    for axis, metres in {"z": theirs.gate_altitude, "y": theirs.gate_y, "x": theirs.gate_x}.items():
        first = OKLAHOMA.coordinates()[axis][0]
        # Py-ART computes in float32, and adds the earth's radius, so it loses precision.
        assert first + 1000 * ours[axis] == pytest.approx(metres["data"][order][kept], abs=2)


def test_a_gate_without_velocity_is_kept_and_moves_no_wind():
    gates = radar.read(pyart.testing.CFRADIAL_PPI_FILE, OKLAHOMA)
    assert gates.without_velocity == len(gates.table) > 0
    initial = {name: np.full(OKLAHOMA.shape, 3, "f4") for name in ("u", "v", "w", "dbz")}
    state = stratus.reference(stratus.models.storm, initial, [(1, gates.table)], until=3)
    assert all((np.asarray(state[name]) == 3).all() for name in "uvw")
    assert np.asarray(state["dbz"]).max() > 10


def test_odim_and_both_cfradials_give_the_same_observations(tmp_path):
    volume = xradar.io.open_cfradial1_datatree(pyart.testing.CFRADIAL_PPI_FILE)
    volume["sweep_0"] = volume["sweep_0"].to_dataset().rename(reflectivity_horizontal="DBZH")
    expected = columns(radar.read(volume, OKLAHOMA))
    xradar.io.to_odim(volume.copy(), tmp_path / "odim.h5", source="NOD:usxsa", optional_how=True)
    xradar.io.to_cfradial2(volume.copy(), tmp_path / "cfradial2.nc")
    for name in ("odim.h5", "cfradial2.nc"):
        found = columns(radar.read(tmp_path / name, OKLAHOMA, undetect=None))
        assert np.sort(found["dbz"]) == pytest.approx(np.sort(expected["dbz"]), abs=0.01)
        assert np.sort(found["x"]) == pytest.approx(np.sort(expected["x"]), abs=0.01)


def test_ranges_and_velocities_are_read_in_the_units_that_the_file_gives():
    volume = xradar.io.open_cfradial1_datatree(pyart.testing.CFRADIAL_PPI_FILE)
    sweep = volume["sweep_0"].to_dataset().rename(reflectivity_horizontal="DBZH")
    volume["sweep_0"] = sweep.assign(VEL=sweep.DBZH.assign_attrs(units="meters_per_second"))
    expected = columns(radar.read(volume, OKLAHOMA))
    inward = {"units": "km/h", "standard_name": "radial_velocity_of_scatterers_toward_instrument"}
    volume["sweep_0"] = sweep.assign(VEL=(sweep.DBZH * -3.6).assign_attrs(inward)).assign_coords(
        range=("range", sweep.range.data / 1000, {"units": "km"})
    )
    found = columns(radar.read(volume, OKLAHOMA))
    assert found == {name: pytest.approx(values, abs=1e-3) for name, values in expected.items()}


def test_nexrad_codes_for_no_echo_are_dropped_and_every_gate_is_counted():
    path = pyart.testing.NEXRAD_ARCHIVE_MSG31_COMPRESSED_FILE
    theirs = pyart.io.read(path).fields["reflectivity"]["data"]
    wide = radar.read(
        path, Grid.around(48.2, -122.5, shape=(30, 101, 101), spacing=1e4), partial=True
    )
    assert np.array_equal(np.sort(columns(wide)["dbz"]), np.sort(theirs.compressed()))

    narrow = radar.read(
        path, Grid.around(48.2, -122.5, shape=(30, 101, 101), spacing=1e3), partial=True
    )
    assert narrow.dropped["off_grid"] == len(wide.table) - len(narrow.table) > 0
    assert narrow.dropped["no_echo"] == wide.dropped["no_echo"]


def test_an_old_nexrad_file_gives_the_velocities_that_pyart_reads():
    path = pyart.testing.NEXRAD_ARCHIVE_MSG1_FILE
    theirs = pyart.io.read_nexrad_archive(path, linear_interp=False)
    dbz, vr = (theirs.fields[name]["data"] for name in ("reflectivity", "velocity"))
    assert not vr[:, theirs.range["data"] < 0].count()
    grid = Grid.around(*CHICAGO[:2], shape=(30, 101, 101), spacing=1e4)
    gates = radar.read(path, grid, site=CHICAGO, unfold=False)
    assert len(gates.table) - gates.without_velocity == vr.count()
    ours, moving = columns(gates), ~vr.mask
    doppler = ours["ez"] > 0
    assert doppler.sum() > 1000
    their_dbz = np.sort(dbz.filled(np.nan)[moving])
    assert np.array_equal(np.sort(ours["dbz"][doppler]), their_dbz, equal_nan=True)
    assert np.array_equal(np.sort(ours["vr"][doppler]), np.sort(vr.data[moving]))
    east_m = np.sort(1e4 * (ours["x"][doppler] - 50))
    assert east_m == pytest.approx(np.sort(theirs.gate_x["data"][moving]), abs=2)


def test_unfolding_keeps_the_sound_velocities_of_a_noisy_volume():
    grid = Grid.around(*CHICAGO[:2], shape=(30, 101, 101), spacing=1e4)
    gates = radar.read(pyart.testing.NEXRAD_ARCHIVE_MSG1_FILE, grid, site=CHICAGO)
    kept = len(gates.table) - gates.without_velocity
    assert kept + gates.ambiguous == 29_692
    assert kept > 0.95 * 29_692


def test_beams_point_away_from_the_radar_on_a_grid_that_is_turned_from_north():
    turned = "+proj=stere +lat_0=90 +lon_0=-140 +lat_ts=42"
    site = Grid((1, 1), projection=turned).cells(36.49083, -97.59417)
    origin = (0, site["y"] - 60e3, site["x"] - 60e3)
    grid = Grid((12, 121, 121), origin=origin, spacing=1000, projection=turned)
    volume = xradar.io.open_cfradial1_datatree(pyart.testing.CFRADIAL_PPI_FILE)
    dbz = volume["sweep_0/reflectivity_horizontal"]
    volume["sweep_0/VRADH"] = dbz.where(dbz > 20).drop_attrs()
    gates = radar.read(volume, grid)
    ours = columns(gates)
    ours = {name: values[ours["ez"] > 0] for name, values in ours.items()}
    assert len(ours["vr"]) == len(gates.table) - gates.without_velocity > 500
    assert ours["ez"] ** 2 + ours["ey"] ** 2 + ours["ex"] ** 2 == pytest.approx(1, abs=1e-6)
    dy, dx = ours["y"] - 60, ours["x"] - 60
    far = np.hypot(dy, dx) > 1
    assert ((dy * ours["ey"] + dx * ours["ex"]) / np.hypot(dy, dx))[far].min() > 0.99


def test_cressman_gridding_of_a_real_scan_agrees_with_pyart(tmp_path):
    with stratus.LocalCluster(3) as cluster:
        result = gridding.compare(cluster, gridding.sample_scan(tmp_path), 5, 2000, 4000)
    assert result["largest_difference_dbz"] <= gridding.TOLERANCE_DBZ
    assert result["cells_compared"] > 0.8 * result["cells_filled"] > 10_000
    assert result["cells_filled_by_one_only"] < 1e-4 * result["cells_filled"]


def test_what_cannot_be_read_or_placed_is_explained(tmp_path):
    (tmp_path / "noise").write_bytes(bz2.compress(b"not a radar volume"))
    cfradial = pyart.testing.CFRADIAL_PPI_FILE
    for advice, call in {
        "not a radar volume": lambda: radar.read(tmp_path / "noise", OKLAHOMA),
        "site=": lambda: radar.read(pyart.testing.NEXRAD_ARCHIVE_MSG1_FILE, OKLAHOMA),
        "Grid.around": lambda: radar.read(cfradial, Grid((4, 4, 4))),
        "reflectivity_horizontal": lambda: radar.read(cfradial, OKLAHOMA, reflectivity="Z"),
    }.items():
        with pytest.raises(stratus.InvalidError, match=advice):
            call()


SEATTLE = Grid.around(48.2, -122.5, shape=(30, 101, 101), spacing=1e4)


def nexrad():
    path = pyart.testing.NEXRAD_ARCHIVE_MSG31_COMPRESSED_FILE
    return xradar.io.open_nexradlevel2_datatree(path, incomplete_sweep="pad").load()


def test_unfolded_nexrad_keeps_its_inbound_velocities_and_drops_no_echo():
    volume = nexrad()
    dbz = volume["sweep_0/DBZH"]
    # The velocity has a code wherever the reflectivity is below 0.
    wind = (
        np.rint(20 * np.cos(np.radians(dbz.azimuth) * 12))
        .broadcast_like(dbz)
        .where(dbz >= 0, -64.5)
    )
    volume["sweep_0/VRADH"] = wind.drop_attrs()
    volume["sweep_0/VRADH"].encoding = dbz.encoding | {"add_offset": -64.5}
    expected = radar.read(volume, SEATTLE)
    assert columns(expected)["vr"].min() == -20
    volume["sweep_0/VRADDH"] = (wind * 1).drop_attrs()
    assert radar.read(volume, SEATTLE).table == expected.table
    volume["sweep_0/VRADH"] = wind.where(dbz >= 0).drop_attrs()
    del volume["sweep_0"]["VRADDH"]
    assert radar.read(volume, SEATTLE).table == expected.table


def test_undetect_in_an_odim_file_of_floats_is_no_echo(tmp_path):
    volume = xradar.io.open_cfradial1_datatree(pyart.testing.CFRADIAL_PPI_FILE)
    volume["sweep_0"] = volume["sweep_0"].to_dataset().rename(reflectivity_horizontal="DBZH")
    xradar.io.to_odim(volume, tmp_path / "odim.h5", source="NOD:usxsa", optional_how=True)
    with h5py.File(tmp_path / "odim.h5", "r+") as file:
        file["dataset1/data1/what"].attrs["undetect"] = -8888.0
        file["dataset1/data1/data"][:20] = -8888.0
    assert columns(radar.read(tmp_path / "odim.h5", OKLAHOMA))["dbz"].min() > -100


def nexrad_with_wind():
    """A volume whose velocity has a code wherever the reflectivity is below 0."""
    volume = nexrad()
    dbz = volume["sweep_0/DBZH"]
    wind = np.rint(20 * np.cos(np.radians(dbz.azimuth) * 12)).broadcast_like(dbz)
    volume["sweep_0/VRADH"] = wind.where(dbz >= 0, -64.5).drop_attrs()
    volume["sweep_0/VRADH"].encoding = dbz.encoding | {"add_offset": -64.5}
    return volume


@pytest.mark.parametrize(
    ("original", "new", "column"), [("VRADH", "VRADDH", "vr"), ("DBZH", "calibrated", "dbz")]
)
def test_a_copy_that_kept_its_encoding_takes_the_gaps_of_the_original(original, new, column):
    volume = nexrad_with_wind()
    expected, moment = radar.read(volume, SEATTLE), volume[f"sweep_0/{original}"]
    volume[f"sweep_0/{new}"] = moment.copy(data=moment.data + 40)
    gates = radar.read(volume, SEATTLE, reflectivity=new if column == "dbz" else None)
    assert (gates.dropped, gates.without_velocity) == (expected.dropped, expected.without_velocity)
    assert columns(gates)[column].max() == columns(expected)[column].max() + 40


def test_unfolded_velocities_are_kept_beyond_the_range_of_the_folded_ones():
    volume = xradar.io.open_cfradial1_datatree(pyart.testing.CFRADIAL_PPI_FILE).load()
    dbz = volume["sweep_0/reflectivity_horizontal"]
    wind = np.linspace(-30, 30, dbz.size).reshape(dbz.shape)
    volume["sweep_0/VRADH"] = (
        dbz.copy(data=wind).drop_attrs().assign_attrs(valid_range=[-10.0, 10.0])
    )
    assert radar.read(volume, OKLAHOMA).without_velocity == 0
    volume["sweep_0/VRADH"].values = np.where(abs(wind) > 10, -999, wind)
    assert columns(radar.read(volume, OKLAHOMA))["vr"].min() >= -10
